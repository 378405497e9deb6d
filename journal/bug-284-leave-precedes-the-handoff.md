# Bug 284: a crash during a leave hid a record in a split

State: partly fixed

**Found by** a model that checked every removal after [bug 282](bug-282-unprepared-downgrade-ends-a-hold.md).

**How it showed.** Two of a record's 3 holders were cut off. The third began to stop, and crashed once the leader had its `Leave`. Lookups answered `NOT_FOUND` during the split. A handoff that times out does the same.

**Cause.** Coordinators count a leave as no loss, but the handoff follows the removal, because successors copy only under a view without the leaver.

**Fix.** A leaver pushes the records of its region to 3 replicas, and only then sends `Leave`. If it cannot, it gives up its lease and retries until its timeout. A stop then ends as a crash, whose expiry counts, and a downgrade is reversed.

| Option | Result |
|---|---|
| Count a leaver as lost until it confirms its handoff | Rejected on paper. One crash beside two restarts makes 3 suspects, and servers hold a key until they have pulled from a suspect, so the confirmation would end no hold. |
| Push first, and fail at the first incomplete pass | `TestSuspectsThatStopJustAfterTheHealHoldNoKey` failed: replicas refuse a push under an outdated view. |
| Push first, and retry | `TestV1WritesResumeOnlyOnCommand` failed: all servers downgrade at once, and a leaver takes no push. |
| The same, exempting keys whose replicas answer but leave too | 16 replicas that stopped at once timed out, because the other 4 were successors that deferred their copies. |
| The same, and a retry makes successors copy | `TestMigrationRollingUpgrade` failed on a loaded machine. Ten servers stopped renewing for their pushes, counted as silent, and were refused. |
| The same, with the lease kept during the first pass | `TestV1WritesResumeOnlyOnCommand` failed: the leaves of all servers were no longer simultaneous, and their handoffs timed out. The cause was not traced. |
| The same, without a push in a downgrade while v2 is redundant | Chosen. |

**Limit.** If fewer than 3 of a key's reachable replicas stay, its records go only to those before the leave. A confirmed write is on 15 replicas anyway.

**Tests.** `TestCrashDuringALeaveHidesNoRecordInASplit`, `TestLeaveExpeditesTheCopiesOfTheReplicasThatStay`, `TestLeaverKeepsItsLeaseDuringItsFirstPush`.

**Cost.** A stop begins with a probe of each replica and a comparison with 3. If a replica is silent, it waits an eighth of its timeout, at most 750 ms by default. Three servers of a region that stop while they reach no other server become suspects. So can servers that are too slow: with 24 servers and 35,000 records on 3 shared cores, 12 that stopped at once all exceeded 5 s, before and after the fix, and 4 became suspects in the version that kept no lease during the push. With 4,000 records, all 12 finished.

**A write during the first push** could be missed, and was then `NOT_FOUND` once its other 2 holders were cut off. The store now counts its writes. If one has arrived since the first push began, the leaver compares again after it has given up its lease, when it takes no more. That also covers a target that leaves just after it took a push. `TestWriteDuringTheFirstPushOfALeaveIsNotMissingInASplit` fails without it. Under write load, a stop has one more probe of each replica and one more comparison with 3, whose time was not measured.

**What remains** is the limit above. No test shows it, and it is not known to cause a wrong answer.
