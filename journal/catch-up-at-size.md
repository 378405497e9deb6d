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

The changes are commits 871ca2c (summary reads) and d70bf25 (repeated requests). They were reverted until they could be reviewed, and restored as 051c48e and d0bc19f.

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

## Second round

The same scenario, now `scale-overload.json`, at `--scale 0.03`: 54 servers on 30 one-core machines, with a warm-up of 30 s, so the split lasts from 270 s to 295 s. Temporary code again counted requests and scans and took profiles. Each row adds to the one before and is one run, so differences of a fifth mean nothing. A window is 30 s, in which the machines leave the peers about 450 CPU seconds.

| Change | What it did | What then led |
|---|---|---|
| The two restored commits | | Leaf scans, 131 to 148 s a window. A third of the requests were handoffs. |
| New entries are added to summaries in place; a handoff probes first | Scans 96 s. Copies that timed out during the first upgrades fell from 730 to 95 a minute. | After the heal, 6,100 copies a minute started and 306 finished. 34,000 requests were refused as busy. |
| Items stay cached while comparisons use them | Not measured alone; the machines stayed saturated. | |
| About three long lists in flight; busy retries back off; a copy drops lost keys | No timeout worth counting before the split. | Healthy servers lost their leases for as long as the run lasted. |
| The lab's servers get the product's second socket | Lost leases after the heal fell from dozens to 1 or 2. | Renewals caused scans of 95 million entries in 90 s. Half of all written records were duplicates. |
| Renewals change cached items in place; one bridge writes and two check | Scans 48 to 56 s. | Lists: 280 to 600 MB a minute, to pull 1% of what they named. `NOT_FOUND` had not returned at the end, at 690 s. |
| A server preloads before it joins | The same as without it in this scenario, but prefer-new came at 605 s instead of 221 s, since preloads could not keep up with the writes. | |
| A source pulls from a copier whose lists show missing records | `NOT_FOUND` returned between 570 s and 630 s, after the bulk writes had ended. | |

So the overload no longer sustains itself, but it lasts about five minutes beyond the split. While providers write at 260 times the production rate into saturated machines, every server misses some batches, all pairs of stores differ everywhere, and promise 1 makes a joiner compare with 18 of them. `scale-production.json` therefore announces first and migrates afterwards.

### The lab had one socket

`/proc/net/udp` showed 15,000 drops on a server's socket and none elsewhere. The product calls from a second socket precisely so that grants do not queue behind requests (`lanes.md`), but the lab passed in one shaped socket for both. Every earlier collapse in the lab had this handicap.

### A regression of my own

With the calmer timeline on 100 machines, no lookup failed outside the split, but a quarter of absent lookups stayed `UNAVAILABLE` after it. Logging each attempt showed a download queue with a load of 3 and 39 waiters, unchanged for a minute. I had made comparisons take a ticket, and a repair kept its ticket while it pushed. The pushes came from the small side of the split: there each server is a replica of three times its keys, and its sessions went on after the heal, with 700 MB in one window. Now a push releases the ticket, and such a repair ends when the lease returns.

The same log showed that successors during a split are nearly empty sources, for which a returning server listed its whole store. It now pulls their few records instead.

### Why preload

A download takes one round trip for 512 records. I computed, and did not measure, that 660,000 records then take 150 to 260 s across regions. At 30% churn an hour, 1.7% of all replicas would be catching up, and 0.55% of all sets would have three such and no absence quorum, against a target of 0.1%. No benchmark showed this, because those with real round trips have small stores. Pipelining would shorten the download, but not on a busy core. A preload removes the dependence, needs no new safety rule, and makes the server share count working support. Its cost is that a wave of upgrades counts 70 to 130 s later on these machines, and that each joiner copies for the membership that it saw, which in a fast wave is up to twice its final keys.

### Options that I did not build

- **Compare only records older than the fence.** Expiry is the only age that both sides agree on, and renewals and clock tolerance blur it.
- **All items in memory, always.** 42 MB of a budget of 100 MB, for a case that is rare in production.
- **Defer catch-up during a suspected split.** It would save the copies of a short split, and delay recovery from a real mass crash.
- **A sequence number in the database for exact in-place updates.** A failed write may prove durable after a reopen, so the index instead marks the additions that a scan has seen.
