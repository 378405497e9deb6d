# Bug 148: without coordinators, 6 silent replicas make the others refuse writes

State: fixed

**Found by** a model that tested the fixes of write admission and holds.

**How it showed.** With the coordinator and 6 of 20 servers down, the other 14 refused every announce and renewal. After one record lifetime, 10 of 10 `STORED` records were `UNAVAILABLE`. It showed in 2 of 2 runs, and is a regression from the fix of [bug 4](bug-4-unlisted-holders.md).

**Cause.** The listing check needed a write quorum of a view that no longer changes, and guarded renewals as it did new records.

**Fix.** A majority is enough for everything. A renewal makes no new holder, so for G it needs no quorum.

- An `Extend` waits for the check, and is refused if a view removes the server. Otherwise one survivor is enough, until G after its last lease or passed check.
- A provider retries up to 16 ids with a `Store`. A server that refuses the entries of that still takes its leases.
- New records need a majority of the replicas, or a write quorum if that is smaller.

**Tests.** `TestRecordsAreRenewedOnEverySurvivorOfAnOutage` (14 and 11 survivors, also restarted, and 10, 3 and 1 within G), `TestMinorityOfReplicasRenewsRecordsOfAStoreAndTakesNoNewOne` and `TestMajorityOfReplicasTakesWritesWithoutCoordinators` fail without the fix. `TestSurvivorsOfAnOutageRenewRecordsWithoutCoordinators` has 3 survivors on real processes, and fails without it too. A lifetime below 15 s also needs the fix of [bug 150](bug-150-renewals-stall.md).

**Cost.** The small side of a split renews records for G, so it can extend one that the other side then reports missing. After a suspected split the hold covers that; after losses one by one it belongs to [bug 3](bug-3-staggered-splits.md).

A first version let a minority renew without a limit, which brought back [bug 2](bug-2-hold-ends-at-write-grace.md). No rule on those servers can prevent both: they get the same messages whether the others have crashed or are cut off. An expiry breaks no promise, and a miss does. So while the coordinators and at least 10 of a key's replicas are down for over G, or the others have restarted, its records are not renewed, and expire if that lasts. Lookups are then `UNAVAILABLE`, and a running provider restores the records once a majority is back: `TestMinorityOfReplicasRenewsNothingAfterTheWriteGraceOrARestart`.

Since then, [one or two survivors renew nothing](thin-records.md).
