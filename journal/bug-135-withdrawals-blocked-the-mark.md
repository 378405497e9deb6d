# Bug 135: withdrawals kept v2 from becoming complete

State: fixed

**Found by** a model that tested the fixes of the migration.

**How it showed.** A withdrawn record expires earlier in one keyspace, so a steady turnover always leaves some only in v1. More than 4,096 of them failed every sample. No release had this bug.

**Cause.** The fix of [bug 48](bug-48-sample-dropped-live-misses.md) counted overdue records as misses, and a round failed beyond its limit of misses.

**Fix.** A round follows the 4,096 misses that expire last, and waits until the others have expired. Only a lease that was signed after the reading still fails it; before, so did a later lease of another replica.

**Tests.** `TestMoreMissesThanARoundFollowsOnlyDelayTheMark`, `TestLaterLeaseOfAnotherReplicaIsNoRenewal`. The tester's `withdrawals_block_completeness.py` and its control pass. An earlier run, on a saturated machine and with the script's lifetime of 60 s, had no complete v2 after 324 s; the cause of that was not traced.

**Cost.** Such a sample takes up to one record lifetime.
