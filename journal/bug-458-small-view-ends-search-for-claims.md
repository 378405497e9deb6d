# Bug 458: a view without its cut-off servers ended a withdrawal's search

State: fixed

**Found by** a model that reviewed the fix of [bug 454](bug-454-failed-walk-skips-earlier-claims.md), and confirmed in the simulator.

**How it showed.** An id had an earlier claim only in v2, which had 4 servers. Two were cut off and removed, and a downgraded provider withdrew the id. Nothing was pending, and all 4 had the live claim after the heal.

**Cause.** That fix distrusted a missing view, but took a view with under 3 members as final.

**Fix.** No view ends the search while anything that the catalog has sent to v2 is unexpired. For a lost catalog, the former members [count too](bug-455-withdrawal-skips-lost-claims-in-v2.md).

**Tests.** `TestWithdrawalHidesAnEarlierClaimAfterV2WasTooSmall` fails without the fix, with either catalog.

**Cost**, by reading: if v2 keeps under 3 servers, a downgraded provider's withdrawals stay pending until its last lease there expires.
