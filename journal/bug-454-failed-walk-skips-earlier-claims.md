# Bug 454: a failed walk in v2 ended a withdrawal's search for earlier claims

State: fixed

**Found by** a tester, a model, on real processes, in the fixes of [bug 331](bug-331-withdrawal-misses-earlier-claims.md) and [bug 453](bug-453-earlier-claim-only-in-v2.md).

**How it showed.** In serve-both, with 9 old and 4 new servers, an `UNCONFIRMED` claim reached only v2 and was withdrawn at expiry. The provider restarted while the 4 servers of v2 were cut off for 3 s, provided the id again, and withdrew it. Nothing was pending. In prefer-new, a new reader got a complete `FOUND` for 10 of 10 ids, in 3 of 3 runs. Without the outage, all 10 were `NOT_FOUND`.

**Cause.** `withdrawalPage.sendIn` took a missing view for a keyspace with too few servers, but a failed walk gives no view either.

**Fix.** A missing view ends the search only if everything that the catalog has sent to that keyspace has expired.

**Tests.** `TestWithdrawalHidesAnEarlierClaimInV2AfterAFailedWalk` fails without the fix. The tester's script passed with it, in one run. The tester proposed the fix.

**Cost**, by reading: if v2 has really lost all its servers, withdrawals stay pending until the catalog's last lease there expires.

**Not covered** were the claims of a lost catalog ([bug 455](bug-455-withdrawal-skips-lost-claims-in-v2.md)), and a view with too few members ([bug 458](bug-458-small-view-ends-search-for-claims.md)).
