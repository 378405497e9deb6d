# Bug 304: coordinators on slow disks had no leader

State: partly fixed

**Found** in two runs of about 30 real servers whose coordinators shared a disk with builds: there was no leader for the last 100 to 140 s.

**Cause.** Every Raft message waited for the write in progress, heartbeats and confirmations of the leader too. A write of half an election timeout therefore started an election. Each vote then needed two writes in a row, so the next campaign canceled it. A node whose write outlasted the timeout also refused all input, even if every other disk was as slow.

**Fix.**

- Raft's asynchronous storage: only votes and acknowledgements of entries wait for the disk. Appends that wait share the next write.
- Each header has the sender's write time. A node counts as stalled, and a running election as failed, only after twice the others' write time more, up to 10 election timeouts. So a leader gives way only to faster disks.

The two were not measured separately. Raising the timeouts instead would have slowed the replacement of a crashed leader.

**Measured** with `wayfern-lab run` on real sockets: 12 servers, development timers, and 600 ms added to each fsync of the 3 coordinators. A write has two fsyncs. Of 233 absent lookups in 25 s:

| Build | Definite, in three runs |
|---|---|
| Before | 32, 29, 29 |
| After | 233, 233, 233 |

**Tests.** `TestCoordinatorsWithEquallySlowDisksKeepAndReplaceTheirLeader` has writes of up to 0.4, 1, 2 and 5 election timeouts, with 5 seeds each. Without the fix, leases lapse within 4 s in all runs from 1 on. `TestLeaderWhoseDiskAloneIsSlowIsReplaced` passes before and after.

**What is left.** A grant waits until the leader has applied all committed entries, which needs its own write. With writes of up to 5 s and a lease of 3 s, the leader stayed, but leases lapsed in 3 of 5 runs. Joins always wait for a commit.

**Test of what remains.** `TestWritesThatOutlastALeaseCostNoLease` is expected to fail.
