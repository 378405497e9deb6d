# Bug 128: a disk loss just after `remove-coordinator` ended all elections

State: fixed

**Found by** a tester (a model) of the operator's tools.

**How it showed.** Of 4 coordinators, one was removed, and within 2 s another lost its disk. Two of three were intact, but no leader was ever elected.

**Cause.** The removed coordinator stopped voting when the revision took effect, and Raft dropped it only later. In between, the quorum was 3 of the remaining 3.

**Fix.** The leader removes the Raft member while the revision is only proposed, and commits the certificate afterwards. A leader that removes itself steps down. If the proposal lapses, the member is added again.

**Tests.** `TestDiskLossAsARemovalTakesEffectLeavesAMajority` fails in all six cases without the fix. The tester's script `removal_then_disk_loss_deadlocks.py` passes.

**Cost.** The command takes up to one more epoch, and includes the election if the removed coordinator led.
