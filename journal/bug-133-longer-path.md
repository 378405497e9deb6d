# Bug 133: a longer path makes a reader refuse its own lookups

State: fixed

**Found by** a model that tested the clients and connectors.

**How it showed.** On an idle network, a reader's round trip rose once by 150 ms. At 100 lookups/s it ended 80% of them as `UNAVAILABLE` for about 3 s, and for about 8 s after a rise of 600 ms. An old reader in new-only said `UNAVAILABLE` instead of the refusal.

**Cause.** A server's baseline rises only while at most 4 lookups are in flight. Until the limit has fallen that far, every reply counts as late, and the queue as an overload.

**Fix.** A longer path and a queue on the reader's own link look the same until the load falls. So when lookups start to queue and no server is saturated, the limiter lowers the load to 4 at once. A prompt reply shows a queue, and restores the limit. If 8 requests sent at that load are all delayed, their lowest delay is added to the path's, and the waiting lookups are served.

**Tests.** `TestLongerPathCostsNoLookup`. Without the fix, 256 of 1,000 lookups fail after a rise of 150 ms, and 689 after one of 600 ms.

**Cost.** A peer that overloads its own link or machine starts to refuse lookups later, by the time that its queue takes to empty and at most 4 s. Not measured.
