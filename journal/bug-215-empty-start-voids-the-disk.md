# Bug 215: a start without the Raft directory made the intact one stale

State: fixed

**Found by** a model that tested deployment, disks and monitoring.

**How it showed.** 1 of 2 coordinators, or 2 of 3, ran for 3 s before their volumes were mounted. With the intact directories back, no leader was ever elected.

**Cause.** An empty or outdated disk took a higher generation at once. The others kept that counter although no quorum had admitted it, so the intact disk counted as rolled back. The fix of [bug 164](bug-164-stale-copy-of-one-of-two.md) covered only an outdated copy in a group of two.

**Fix.** Such a coordinator takes the higher generation only after another's counter has risen by 6 in at least 3 steps, which takes a quorum that commits without it. Until then it is unverified and takes no part. The messages are unchanged.

A model that tested the first version broke it twice. A removal counted the waiting coordinator as a voter, and left no majority; a reply without a Raft id now withdraws the earlier one. And one jump of a restored peer's counter passed for a quorum.

**Tests.** `TestIntactDisksWorkAfterAStartWithoutThem`, of whose 4 cases 3 fail without the fix; `TestRemovalCountsNoWipedCoordinatorThatAwaitsItsAdmission`; `TestSwapOfOneDiskIsNoSignOfAQuorum`.

**Cost.** A wiped coordinator starts to catch up about 3 epochs later. A leader of an earlier release counts it as a voter meanwhile, so the coordinators must all be upgraded before their list is changed.
