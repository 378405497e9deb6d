# Bug 88: a split made a reader refuse reachable records

State: fixed

**Found by** a model that tested histories of calls under faults.

**How it showed.** With one of two regions cut off, a reader refused 27 to 43% of its lookups of the other.

**Cause.** Silent replicas counted as congestion of the whole peer. Lookups that waited for them then held its few slots, so no prompt reply could raise the limit.

**Fix.** Silence counts only if no server has promptly answered a query sent since. If other lookups run or wait, the reader first probes one server in each quarter of the keyspace. Counting prompt reads without those probes still failed 255 of 392 lookups in the test, against 381 of 395 before.

**Tests.** `TestSplitCostsNoLookupOfAReachableRegion`. The tester's `split_refuses_reachable_records.py` passes, with and without the trigger.

**Cost.** Under a real overload, 4 probes for each request timeout, and the first sign of congestion comes a round trip and 50 ms later.
