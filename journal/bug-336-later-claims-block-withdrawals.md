# Bug 336: ids that were provided again kept their withdrawal pending

State: fixed

**Found by** a model that reviewed the code, and models that tested real processes.

**How it showed.** 4,096 withdrawn ids were provided again before the confirmation. The withdrawal stayed pending for good, and later ones left earlier claims. One faulty replica had the same effect.

**Cause.** A full list of remaining claims failed its region, and the retry got the same list of the provider's own new claims.

**Fix.** The request names the serials of later announces, which holders leave out. After a truncated list the provider repeats the request for each half of the ids, which also works with servers of the previous release. A list counts as truncated only if the replies have 2,048 authentic claims.

Repeating only after a new authentic claim was rejected: an earlier claim beyond a list of later ones would stay findable.

**Tests.** `TestManyLaterClaimsNeitherBlockAWithdrawalNorHideAnEarlierOne` and `TestFaultyReplicaCannotKeepAWithdrawalPending` fail without the fix.

**Cost.** Up to 2,048 successful verifications, and two more requests to each replica, for each truncated list.
