# Bug 12: UNAVAILABLE with no fault in progress

State: partly fixed; the rest tried and failed

**Found by** a model's review of the journal and documents.

**How it showed.** 0.15% of lookups failed with 5% of links cut, and 288 of 4,000 seeds have such a call. After two steps back with v1 writes stopped, old readers' absent lookups timed out under churn.

**First cause.** While no keyspace is complete, an answer counts only for ε, so a reader whose reads take longer never has both quorums at once. That needs an ε near the duration of a lookup, as in development networks.

**Fix.** While only v2 is written, a record can only move from v1 to v2. So v1's answers no longer lapse, and v2's count unless they are over ε older than v1's last reply. A provider that still writes v1 beyond a split also needs v2 for `STORED`.

**Tests.** `TestDistantOldReaderProvesAbsenceWhileNoKeyspaceIsComplete` fails without the fix. `TestRecordThatMovesDuringALookupIsFound` gets `NOT_FOUND` without the remaining bound.

**Second cause.** Only the members of a view that lists a server relay to it, and a reader had no view of a gap's source in another region. Three broken links to such sources blocked absence until the copy ended.

**Fix.** A reader fetches the view of a silent listed source, and its pending read then tries relays. `TestSourcesInAnotherRegionAreReadThroughRelays` gets `UNAVAILABLE` without that. The share of 0.15% was not measured again.

**Cost.** One walk for each such source, one at a time.

**What is left.** The [survey of seeds](seed-survey.md#failed-calls-outside-faults) traces most failed calls to lasting damage, such as lost disks ([bug 16](bug-16-mass-loss-blocks-absence.md)) or too few servers. It was not repeated. One rule remains: an absence quorum needs answers under one view, so it fails while views change faster than the reader's round trip. `TestDistantReaderProvesAbsenceWhileEachEpochHasAJoin` shows that. Also counting the answers under earlier views with the same replica set was tried, and the test still failed.

**The limit.** With production timers and the default timeout, one server joined the key's half of its region in each epoch of 1 s, the fastest that a view can change. Simulated, with 5 lookups in each of 4 seeds:

| Round trip | `NOT_FOUND`, of 20 | The slowest of those |
|---|---|---|
| 330 ms, the longest between continents | 20 | 1.3 s |
| 600 ms | 20 | 3.9 s |
| 1 s | 17 | 7.1 s |
| 2 s | 3 | 5.5 s |

**An attempt across replica sets.** The commit "Accept an absence quorum under a superseded view" let a view V have the quorum if 18 of its replicas had authority under V or a later view, and 18 servers under V or an earlier one. With the default timeout, 10 of 10 seeds then proved absence in that wave of joins, after 5 to 8 round trips, against 2 of 10. It was taken back:

- It is less safe. Let U, V and S be consecutive views, each with one join, and let an unconfirmed record be on the newcomer of S and on two silent servers. 17 replicas still answer under V, the server that V displaced under U, and the newcomer of V under S. Both counts are 18, so the lookup can end `NOT_FOUND` before it reads the holder. The present rule has 17 answers under V, and goes on. This case was derived by hand: the quorum model has no servers with stale views.
- The test, which allows 4 round trips, still failed. Joins displace 3 replicas while the reads are in flight, and the view and its newcomers take two more round trips.

An answer under V that comes L after the lookup's start would prove V recent enough, but L is the default timeout.

**A possible rule with key filters; not built or modelled.** The counterexample above needs a record on 3 holders, and the filter's proof counts no holders. So these might prove absence under a superseded view W: 18 leased replicas of a view that is still in use have answered under W or earlier, which excludes an intent after W; and 10 servers without an entry cover each epoch up to W, under any view. The test still fails with the filter's present rule, which also needs answers under the reader's newest view.
