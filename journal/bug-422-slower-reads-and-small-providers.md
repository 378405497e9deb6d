# Bug 422: prefix reads after a bulk announce and small providers became slower

State: partly fixed

**Found by** a model that [compared commits](leads.md#prefix-reads-after-a-bulk-announce).

**How it showed.** After a bulk announce, a server answered 3,900 to 11,700 prefix reads a CPU second, against 11,500 to 15,000 at `9970e67`. Small providers take 36 ms an id, against 13.

**Cause of the slow reads.** A bulk load leaves up to 16 sorted runs, and only reads triggered their merge. So the first readers paid for the runs, and then shared the core with a merge of the whole store. How many runs a load leaves is chance, which explains the spread.

**Fix.** A server merges the runs once providers have written at least 256 Ki entries and a quarter of the store, have then been quiet for 2 to 6 s, and its reads are prompt. Copies do not count, since a joiner has no time to spare.

| `capacity.json`, answers a CPU second on 4 cores of a busy machine | Runs |
|---|---|
| `fc6a40cf` | 20,484; 15,995; 6,676 |
| A first rule: merge if level 0 has a quarter of the store's bytes, which it seldom does | 10,622 |
| Now | 15,697; 15,310; 14,200 |

One more run with the fix did not reach its reads, because its announce left ids unconfirmed. The scenario tolerates no late server. Six more announces, three at a time on those cores, stored all ids, so that was not traced.

**Cost.** About 1.2 µs for each entry of the store, on idle cores. With a threshold of 16 Ki entries, that raised `BenchmarkAnnounce` from 8.5 to 9.9 µs a copy.

**Tests.** `TestBulkLoadEndsOnceAfterAQuietIntervalWithPromptReads` and `TestEndOfABulkLoadMergesItsSortedRuns` cover the rule and the merge. The figures need `capacity.json`.

**Still open.** Small providers in `announce.json` were not measured again. A server's [part of their writes](small-writes.md) has halved where many write at once.
