# Bug 148: without coordinators, 6 silent replicas make the others refuse writes

State: not reached

**Found by** a model that tested the fixes of write admission and holds.

**How it showed.** With the coordinator and 6 of 20 servers down, the other 14 refused every announce and renewal. After one record lifetime, 10 of 10 `STORED` records were `UNAVAILABLE`. It showed in 2 of 2 runs, and is a regression from the fix of [bug 4](bug-4-unlisted-holders.md).

**Cause.** `startListingCheck` needs a write quorum of a view that no longer changes. Still to try: a majority, and no check for an `Extend`.

**Tests.** `TestMajorityOfReplicasTakesWritesWithoutCoordinators` is expected to fail.
