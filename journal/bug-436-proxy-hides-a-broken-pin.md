# Bug 436: a proxy hid a broken pin from the connector

State: fixed

**Found by** a model that tested real processes.

**How it showed.** `kubo_api` named nginx in front of Kubo, with the strategy `pinned`. After 3 of 12 pins had lost their root block, half of the blocks of the intact pins were not announced, and the status had no warning.

**Cause.** `pin/ls` ends at the first block that Kubo cannot read, and reports that only in a trailer. nginx drops trailers, so the walk of [bug 349](bug-349-connector-addresses-and-missing-blocks.md) never ran.

**Fix.** If the response has another `Server` header than Kubo's, the connector also calls `pin/verify`, which names broken pins in its body. Always walking with `refs` was rejected, because that reads every leaf.

**Tests.** `TestBrokenPinIsNoticedBehindAProxyThatDropsTrailers`.

**Cost.** Through a proxy, Kubo traverses its pins twice in each comparison, which lengthens the pause. That was not measured.
