# Bug 426: earlier claims stayed findable while a withdrawal lacked its quorum

State: fixed

**Found by** the [seeds with providers' steps](withdrawal-seeds.md) 4360223 and 4360310, after the fix of [bug 331](bug-331-withdrawal-misses-earlier-claims.md). It was not shown on real processes.

**How it showed.** During a hold, no write was confirmed. Every running holder got a withdrawal at once and named the id's earlier claims, but lookups returned those for 14 s more. In seed 4360690, an old provider's withdrawals were pending for 49 s under a lifetime of 30 s, while v2 had no server. Seed 4360165 showed the same.

**Cause.** The provider saved the named claims only when all regions of the page had ended, and each region without a quorum is retried for up to 15 s. A conversion that no bridge answered always took 15 s, where retries under short lifetimes take less.

**Fix.** A named claim is saved within a second, and its withdrawal then starts. The conversion has the timeout of a retry, which is still 15 s with production timers.

**Tests.** `TestEarlierClaimsAreHiddenWhileTheWithdrawalLacksItsQuorum` and `TestUnconvertedWithdrawalEndsWithItsRecords` fail without the fix.

**Cost.** A page that runs for over a second makes up to one more commit a second, and only while holders name further claims.
