# Bug 48: the sample dropped live misses

State: fixed

**Found by** a model that tested the migration.

**How it showed.** With one upgraded server at its quota, or after `record_lifetime` was raised, v2 was marked complete without unexpired records of v1.

**Cause.** A recheck that reached a replica without the record counted as its expiry. A miss also counted as abandoned by its age, which was derived from the present lifetime.

**Fix.** A miss settles only when v2 has it, or its expiry has passed by ε. No miss is abandoned by age, and a full server refuses samples.

**Tests.** `TestReplicaThatLacksAMissDoesNotSettleIt`, `TestMissBlocksTheMarkAfterTheLifetimeIsRaised`. The tester's `full_replica_clears_sample_misses.py` passes with either trigger, and without.

**Cost.** More misses are followed, each for at most one record lifetime. The sample waits while every upgraded replica of a range is full, where no write is confirmed either. The fix caused [bug 135](bug-135-withdrawals-blocked-the-mark.md).
