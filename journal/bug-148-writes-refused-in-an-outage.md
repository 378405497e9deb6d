# Bug 148: without coordinators, 6 silent replicas make the others refuse writes

State: fixed

**Found by** a model that tested the fixes of write admission and holds.

**How it showed.** With the coordinator and 6 of 20 servers down, the other 14 refused every announce and renewal. After one record lifetime, 10 of 10 `STORED` records were `UNAVAILABLE`. It showed in 2 of 2 runs, and is a regression from the fix of [bug 4](bug-4-unlisted-holders.md).

**Cause.** The listing check needed a write quorum of a view that no longer changes, and guarded renewals as it did new records.

**Fix.** A renewal makes no new holder, so it needs no quorum.

- An `Extend` waits for the check, and is refused only if a view removes the server. One survivor is enough.
- A provider retries up to 16 ids with a `Store`. A server that refuses the entries of that still takes its leases.
- New records need a majority of the replicas, or a write quorum if that is smaller.

**Tests.** `TestRecordsAreRenewedOnEverySurvivorOfAnOutage` (14, 10, 3 and 1 survivors, also restarted), `TestMinorityOfReplicasRenewsRecordsOfAStoreAndTakesNoNewOne` and `TestMajorityOfReplicasTakesWritesWithoutCoordinators` fail without the fix. `TestSurvivorsOfAnOutageRenewRecordsWithoutCoordinators` has 3 survivors on real processes, and fails without it too. A lifetime below 15 s also needs the fix of [bug 150](bug-150-renewals-stall.md).

**Cost.** The small side of a split renews records again. If the provider is there, and the split outlasts both the last confirmed expiry and any hold, the other side reports the record missing. That belongs to [bug 3](bug-3-staggered-splits.md), and `TestRenewalOnServersThatAreCutOffOneByOneIsNotReportedMissing` is expected to fail. No rule on those servers can prevent both bugs: they get the same messages whether the others have crashed or are cut off. This bug is the worse one, since it loses records that every reader could reach.
