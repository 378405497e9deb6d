# Bug 455: a withdrawal skipped v2, where only a lost run had a claim

State: fixed

**Found by** seed 4364123 at `fc6a40cf`, as `withdrawn_record_returned`. A model traced it, and reproduced the gap that [bug 454](bug-454-failed-walk-skips-earlier-claims.md) had left. It was not shown on real processes.

**How it showed.** In serve-both, a claim reached only v2. Its provider returned to a snapshot of its block device, withdrew the id, and was downgraded. Nothing was pending, and new readers got a complete `FOUND` until the claim expired. The same followed the loss of a catalog, with either program, if the servers of v2 were cut off during the withdrawal.

**Cause.** Three assumptions ended the search for such claims:

- Only a first start or a detected restore counted as following an unknown run. Nothing shows the restore of a block device.
- Even then, a serial of the present run did not go to v2, although it carries the search for the id's other claims.
- A failed walk counted as a keyspace without servers, in v1 too.

**Fix.** For one lifetime after every start, a withdrawal also goes to v2. It skips v2 only if a coordinator says that too few servers were listed there within H: none, or under 3 for an old provider, which needs bridges. `Seeds` has the former members for that, as an extension. v1 always counts as having servers.

**Tests.** `TestWithdrawalAfterAnUndetectedRestoreHidesAClaimThatOnlyV2Has` and `TestWithdrawalHidesAClaimOfALostCatalogAfterAnOutageOfV2` fail without the fix. The seed has no violation with it. `TestOldProviderDoesNotAwaitAV2ThatNeverHadEnoughBridges` and `TestWithdrawalsNeedNoCoordinatorOnceV2IsKnownToBeEmpty` bound the cost.

**Cost**, by reading. Within that lifetime:

- An old provider in serve-both converts the ids that it withdraws, and writes v2.
- If v2 is empty, a run asks one coordinator once. With 1 or 2 servers, an old provider asks for each attempt.
- Withdrawals stay pending while that coordinator call fails, or while v2 has lost its servers. They also delayed the later pages and calls in v1, which was [bug 459](bug-459-stalled-keyspace-delays-withdrawals.md). Since its fix, v1 hides their records meanwhile.

**Not covered.** An old provider cannot search a v2 that has only ever had 1 or 2 servers. A coordinator of `6739bd8b` reports no former members.
