# Bug 309: a graceful stop of most replicas leaves gaps in the key filters

State: open

**Found by** a directed simulator test, written by a model.

**How it shows.** 18 of 36 servers stop at once, or 24 of 60. Some successors then have a gap in their [key filter](../docs/key-filter.md) until its horizon, 7 days later. Lookups are unaffected, since a stop causes no hold. But after a further loss in that range, absent content is `UNAVAILABLE` as if there were no filter.

**Cause,** by reading. A server exits once F+4 = 9 replicas cover its records, and survivors count. A successor's filter needs 10 sources, and its first pulls go only to present replicas.

**A possible fix,** not tried. A server whose view shows that many of its replicas have left stays for a request timeout, as it does for a hold. Successors take the previous view's replicas as sources in their first round.

**Test.** `TestFilterCoverageSurvivesGracefulStopsOfMostReplicas` is expected to fail.
