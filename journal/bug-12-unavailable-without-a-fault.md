# Bug 12: UNAVAILABLE with no fault in progress

State: partly fixed

**Found by** a model's review of the journal and documents.

**How it showed.** 0.15% of lookups failed with 5% of links cut, and 288 of 4,000 seeds have such a call. After two steps back with v1 writes stopped, old readers' absent lookups timed out under churn.

**Cause.** One rule is confirmed. While no keyspace is complete, an answer counts only for ε, so a reader whose reads take longer never has both quorums at once. That needs an ε near the duration of a lookup, as in development networks. The failures with cut links, and the missing relay for a gap's source in another region, were not traced.

**Fix.** While only v2 is written, a record can only move from v1 to v2. So v1's answers no longer lapse, and v2's count unless they are over ε older than v1's last reply. A provider that still writes v1 beyond a split also needs v2 for `STORED`.

**Tests.** `TestDistantOldReaderProvesAbsenceWhileNoKeyspaceIsComplete` fails without the fix. `TestRecordThatMovesDuringALookupIsFound` gets `NOT_FOUND` without the remaining bound.

**Cost.** None.
