# Bug 133: a longer path makes a reader refuse its own lookups

State: not reached

**Found by** a model that tested the clients and connectors.

**How it showed.** On an idle network, a reader's round trip rose once by 150 ms. At 100 lookups/s it ended 80% of them as `UNAVAILABLE` for about 3 s, and for about 8 s after a rise of 600 ms. An old reader in new-only said `UNAVAILABLE` instead of the refusal.

**Cause.** A server's baseline rises only while at most 4 lookups are in flight. Until the limit has fallen that far, every reply counts as late, and the queue as an overload.

**What was done.** Only the test. A fix must tell a longer path from a queue on the reader's own link, which looks the same until the load falls.

**Tests.** `TestLongerPathCostsNoLookup` is expected to fail.
