# Catch-up with large stores

Problem: `scale-production.json` lost `NOT_FOUND` on 10 and on 100 one-core machines and never regained it (`many-machines.md`). Healthy servers were expelled throughout.

## Method

The scenario at `--scale 0.01`, shortened: 400,000 background ids in 70 s, upgrades from 40% to 99% between 40 s and 130 s, and a split from 85 s to 110 s. Times include a warm-up of 20 s. It ran on 10 one-core virtual machines with an MTU of 1,500. They were saturated, and left about 0.6 cores each to the peers. Temporary code counted requests, bytes and session outcomes, and took CPU profiles. Each variant ran once, and the machines' speeds vary.

## Cause 1: summary reads block the read lane

Offloaded work stays in the lane of the callback that starts it (`lanes.md`). A server can learn a view from a query. In a keyspace of under 20 members, `checkShrink` then starts a session with every member, and each begins with a digest of the whole store under the summary index's mutex.

| Evidence, 18 servers, unchanged code | Value |
|---|---|
| Goroutines waiting for that mutex in one dump of all machines | 433, of which 372 were sessions |
| Read lanes whose resident worker was among them | 11 |
| Queries in 60 s: answered, timed out, refused | 38,267, 14,327, 198,676 |
| Lost leases that name the server's own health query | 103 of 112 |
| CPU in summaries | 44% |
| Records pulled in those 60 s | 41,398 |

The health query times out, the server is expelled, and the new view starts more sessions. Sessions of earlier views went on, and a grant started each set twice.

`checkShrink` starts nothing at 20 members or more, so this loop does not explain the run on 100 machines. That run was not profiled.

## Cause 2: comparisons cost more than the copy

With 30 servers and cause 1 removed, catch-up still does not finish in time.

- Summaries take 35 to 47% of the CPU, nearly all in leaf scans where I looked. A write invalidates a leaf of up to 64 entries, and with requests arriving all the time the leaf is scanned again at once. Providers keep writing during an upgrade: `Store` takes about 20%.
- A source answers in 2 to 3 s on average, while a joiner with an empty store waits 3 s, because the timeout follows its own count. In 120 s, 5,307 of 5,923 copies ended in a timeout, and each starts again from the first range.
- A joiner compares its keys with every source. In 40 s late in one run, requests, which are digests and fingerprint lists, were 312 MB and replies 143 MB.

## Attempts

The changes are commits 871ca2c (summary reads) and d70bf25 (repeated requests). Both are reverted on main, because they came after the last promise check and the first changes when summaries are invalidated. Restore 871ca2c first, and review it.

| Code | Servers | Leases lost to the health query | `NOT_FOUND` after the split |
|---|---|---|---|
| Unchanged | 18 | 103 | Not by 240 s, when the run was stopped. The phase never advanced. |
| A: one summary read at a time per store, and a shrink's sessions end with their view | 18 | 0 | Not by the end at 260 s. Announces were confirmed throughout, and both cutovers happened. |
| A | 30 | 0 | Not by the end at 260 s |
| B: A, one shrink per view, no invalidation for a duplicate entry, and up to 2 repeats of a copy's request after a timeout | 18 | 0 | From 300 s to the end at 350 s |
| B | 30 | 0 | Not by the end at 350 s. In the last 40 s, 543 copies finished and none failed. |

The runs of B are judged from the logged `UNAVAILABLE` answers. Their histories were not collected, so the checker has not seen them. It found no wrong answer in the others. A ran for less time than B needed, so B's own gain in recovery time is unknown. Its copies that ended in a timeout, from 110 s to 230 s, fell from 411 to 228 with 18 servers and from 5,307 to 2,869 with 30, where refused ones rose from 376 to 843. The unchanged code was not run with 30 servers.

## Wrong guesses

- **The lease's fsync waits behind ingest.** It took 40 to 180 ms on average.
- **Pages are downloaded many times.** The store grew by at least 79% of the records that copies pulled in the runs of A and B, concurrent writes included.

## Next

1. Add a new entry's hash to its leaf in place, so that a write causes no scan. `reconciliation.md` lists what that needs.
2. Size a copy's first timeout by the source's store, or let the source answer "busy" while its index is stale.
3. Copy from one source first, and compare with the others afterwards.
4. Give sessions a lane of their own, and keep the health query out of the read queue.
5. Profile the run on 100 machines.
