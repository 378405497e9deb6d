# Bug 445: a claim that a restart resends arrives after its id's withdrawal

State: fixed

**Found by** seed 4361925 of [those with providers' steps](withdrawal-seeds.md), at `f3b4aec9`. It was not shown on real processes.

**How it showed.** A provider restarts with an unconfirmed id, while the servers are returning from a power loss. Within 0.7 s it withdraws the id at expiry, provides it, and withdraws it. 2.5 s later nothing is pending. Then 14 replicas get a live claim, under a lease that was signed at the restart, and lookups return it as a complete `FOUND` until it expires.

**Cause.** A page of the renewal was still sending the first claim when the search for earlier claims ended. That search was repeated for announces and retries that a withdrawal at expiry had overtaken ([bug 331](bug-331-withdrawal-misses-earlier-claims.md)), but a renewal's page has no row in the backlog.

**Fix.** The search is also repeated until an overtaken page has ended.

**Tests.** `TestWithdrawalHidesAnEarlierClaimThatARenewalIsSending` fails without the fix. At `f3b4aec9`, the seed has 2 violations without it and none with it.

**Cost.** After a withdrawal at expiry, other withdrawals can stay pending for the rest of one page. Their records are hidden meanwhile.
