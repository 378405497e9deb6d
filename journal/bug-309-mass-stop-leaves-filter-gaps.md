# Bug 309: a graceful stop of most replicas leaves gaps in the key filters

State: fixed

**Found by** a directed simulator test, written by a model.

**How it showed.** 18 of 36 servers stop at once, or 24 of 60. Some successors then have a gap in their [key filter](../docs/key-filter.md) until its horizon, 7 days later. Lookups are unaffected, since a stop causes no hold. But after a further loss in that range, absent content is `UNAVAILABLE` as if there were no filter.

**Cause,** by reading. A server exits once F+4 = 9 replicas cover its records, and survivors count. A successor's filter needs 10 sources, and its first pulls go only to present replicas.

**Fix.** After its removal a server asks the remaining replicas for their filter coverage, and stays until 10 cover its epochs for each key. Each of those does the same when it stops, so staggered stops never leave fewer. It does not wait for keys with fewer than 10 replicas that answer, as when a whole network stops, or for more than 5 request timeouts. A calm stop pays one request to each replica, beside its handoff.

Counting the removals in the server's view would need no request. But stops in consecutive epochs each see only a few.

**Test.** `TestFilterCoverageSurvivesGracefulStopsOfMostReplicas`.
