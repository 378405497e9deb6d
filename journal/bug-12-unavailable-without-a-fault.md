# Bug 12: UNAVAILABLE with no fault in progress

State: not reached

**Found by** a model's review of the journal and documents.

**How it showed.** 0.15% of lookups failed with 5% of links cut, and 288 of 4,000 seeds have such a call. After two steps back with v1 writes stopped, old readers' absent lookups timed out under churn.

**Cause.** One rule is confirmed. While no keyspace is complete, an answer counts only for ε, so a reader whose reads take longer never has both quorums at once. That needs an ε near the duration of a lookup, as in development networks. The failures with cut links, and the missing relay for a gap's source in another region, were not traced.

**Fix.** None. While v1 is unwritten a record can only move from v1 to v2, so an answer of v2 that follows that of v1 might need no bound. That needs a check in the phase model, with providers that still write v1 beyond a split.

**Tests.** `TestDistantOldReaderProvesAbsenceWhileNoKeyspaceIsComplete` is expected to fail.
