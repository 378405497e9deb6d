# Bug 255: a disk loss during `replace-coordinator` ended all elections

State: fixed

**Found by** a model that tested the operator's commands.

**How it showed.** With 3 or 4 coordinators, another one lost its disk between the command and the start of the new one. No leader was ever elected, although the replaced coordinator still ran.

**Cause.** As in [bug 128](bug-128-removal-then-disk-loss.md), the replaced coordinator stops voting at the revision, but stayed in the Raft group until its successor had caught up.

**Fix.** An even group drops it while the revision is only proposed, which lowers the quorum. The manual now says how to start the new coordinator first, which leaves only the time of its catch-up.

**Tests.** `TestDiskLossDuringAReplacementLeavesAMajority` fails with 4 coordinators without the fix. Its case of 3, with the new one started last, needs a rebuild.

**What needs an operator.** Of 3 listed coordinators, 2 then have empty disks. The third has no witness that its own disk is not rolled back. The only other copy is under the retired key, which may have been replaced because it was stolen. Trusting either would weaken a safety promise. [`network rebuild`](rebuild.md) trusts neither, and keeps the network id.

**Cost.** With an even count, the command takes up to one more epoch, and an election if the replaced coordinator led.
