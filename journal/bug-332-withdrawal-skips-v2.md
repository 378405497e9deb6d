# Bug 332: a withdrawal skipped v2 after a step back or a downgrade

State: fixed

**Found by** a model that reviewed the code, and models that tested real processes.

**How it showed.** An old provider in serve-both reported no pending withdrawal, while all its copies in v2 stayed live. Streams returned them, and so did every lookup of an id that only v2 had.

**Cause.** The provider asked the present policy whether v2 may hold a record.

**Fix.** It saves what it has sent to each keyspace, and accounts for the holders' conversions; see [the design](ending-withdrawals.md). An old provider keeps a routing table of v2, and converts ids, while a withdrawal needs that.

**Tests.** `TestOldProviderWithdrawsInV2AfterAStepBack`, `TestDowngradedProviderWithdrawsInV2`, `TestDowngradedProviderFindsASparseV2` and `TestWithdrawalReachesTheCopiesThatHoldersHaveConverted` fail without the fix.

**Cost.** About 50 B in the saved state. For one lifetime after an upgrade or a restore, an old provider also withdraws in v2 if that has 3 servers.
