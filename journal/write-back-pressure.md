# Back-pressure on writes

Problem: providers sent batches blind. On 500 machines a bulk announce alone made 5% of lookups fail, and up to 42% of `Store` requests were refused after their bytes had been sent. On links of 20 Mbit/s, lookups took 3 to 5 times as long.

Figures are single runs in the simulator with its machine model, unless noted. None is from separate real machines. [The runs on those](write-flow-on-machines.md) replaced much of this design.

## Overloaded servers

`write-overload.json` offers in 6 s what its servers need over 70 s to store. I counted requests first. Few were refused: 7,814 of 10,332 `Store` requests timed out in queues, and their retries made 59,700 `Extend` requests, of which 53,436 timed out.

| Version | Lookups right | Stored | `Store` refused or timed out | `Store` MB | Drained in |
|---|---|---|---|---|---|
| before | 16.6% | 25% | 76% | 226 | never |
| `Reserve`, with requests of 4 kB | 100% | 100% | 0 | 229 | 90 s |
| requests filled at their turn; an expired grant always raises the limit | 100% | 100% | 12% | 254 | 100 s |
| it does not under congestion; first limit 512 | 100% | 100% | 0 | 224 | 100 s |
| requests of at least 8 kB | 100% | 100% | 0 | 224 | 72 to 80 s |
| the same, once servers shed reads at 80 ms | 92.3% | 100% | 0 | 227 | 85 s |
| **pauses while a `Reserve` waits over 10 ms** | 100% | 100% | 0 | 226 | 165 s |
| the same with 16 ms | 99.92% | 100% | 0 | 226 | 140 s |

One copy of everything is about 224 MB. The pauses halve the throughput of a saturated machine, and take the p99 of an absent lookup from about 2,000 ms to 350. They are needed because 15 peers share a core there, so one write at a time on each server still saturates it.

| Option | Verdict |
|---|---|
| A busy flag on `StoreReply` | Not built. It cannot stop the first request of each of many writers. |
| The server holds a `Reserve` until it has room | Not built. By calculation the transport's polls would take a third of the CPU. |
| The server hands out time slots | Not built. Its control would lag by the length of the schedule. |
| **An immediate grant or a time to ask again, oldest write first** | It also gives a clean sample of the round trip. Waiters ask about 8 times a request under this load; 12 when they returned after a third of their expected wait. |

Mistakes:

- A grant that expired raised the limit, so that callers who never write cannot block others. Under overload the write was only queued, which made a feedback loop.
- Each late write took its whole size from the limit, which fell to 1 and oscillated.
- I took a slow test for a fault of the limit. It was repair, every 15 s there, which copies records that are still on their way and makes no reservations. That remains.

## Slow links

The old window called a reply late 100 ms after two round trips, so it kept that much queue. The round trip of a `Reserve` has no handler time in it, which allows a target of 10 ms.

30 machines of `slow-links.json`, with 120,000 to 360,000 ids instead of 1.5 million for lack of memory. Calm p99 is 84 ms for the first provider and 166 ms for absence.

| Version | Ids | p99 during the announce, found / absent | Announce |
|---|---|---|---|
| before | 180,000 | a fifth of lookups failed | 26.5 s |
| target 15 ms, jitter from the lower quartile | 180,000 | 215 / 449 | 30.6 s |
| lowest decile, and the router's measurements as first baselines | 120,000 | 122 / 311 | 20.5 s |
| **target 10 ms, growth of an eighth** | 120,000 | 107 / 281 | 25.8 s |
| the same, one commit earlier | 360,000 | 107 / 283 | 75.6 s |
| no allowance for jitter | 120,000 | 98 / 265 | 30.6 s |
| as kept, into stores that already have 60,000 ids | 120,000 | 108 / 246 | 28.0 s |

From nearly empty stores, no setting took absence below 265 ms, and 12 machines without a link limit had 256. Most of the slow lookups have 40 to 60 requests instead of 22, and fall into the first 25 s, when the stores grow a hundredfold. I believe that their prefixes are too short and their replies truncated, but did not trace one.

What failed:

- A request took its size when it was queued, seconds before it was sent: 48 kB in a window of 81 kB. Filling it at its turn took the steady p99 from 312 to 211 ms on 12 machines, together with a decrease in proportion to the delay.
- Baselines from the router's hints are wrong by tens of milliseconds, and baselines that never expire are wrong after a change of route. Either held the window at its minimum: 16 to 26 s for an announce of 1.1 s.
- The median or the quartile of the delay as jitter grows with other providers' queues, and raises everyone's target. Without any allowance, 50 ms of jitter leaves about 320 kB/s.

## What it costs

Real sockets, `announce-small.json` with 100 servers in one process on a busy machine, alternating:

| | Before | After |
|---|---|---|
| 60,000 ids | 7.8, 8.7, 10.4, 8.4, 7.8 s | 9.7, 12.2 s; 10.6 to 13.7 s one commit earlier |
| lookup p99 meanwhile, over calm | 2.1 (one run read) | 1.0 |
| 100 ids, in requests just above 2 kB | 0.32 to 0.37 s | 0.85 to 1.4 s |

CPU and bytes an id are within about 15% and 3%. A single announce is unchanged.

## 10,000 small providers

The waves slowed down although no request failed. I ran a tenth of `small-providers.json` on real sockets, with the same load on each server: 100 servers and 10,000 providers of 10 ids. A profile showed a seventh of the CPU time reopening tables: all stores of a process shared 512 descriptors, and there were 1,644 tables. The cache now follows the descriptor limit.

| Wave | 1 | 5 | 11 | 20 |
|---|---|---|---|---|
| CPU an id before, ms | 10.0 | 13.2 | 28.0 | stopped |
| after | 9.6 | 10.9 | 15.7 | 18.7 |
| duration after, s | 26.6 | 27.2 | 26.3 | 27.0 |

All 10,000 finished, and none was unconfirmed. The CPU time still doubles: seeks in deeper stores and the collector are the largest parts. The full scenario, which needs 100 GB, was not run.

## Flow control (from docs/announcing.md at `25fbb84`)

| Limit | Value |
|---|---|
| request | a sixteenth of the window, from 8 to 56 kB, which needs no QUIC connection |
| in flight for a page and a server | 1 request, doubling with each reply up to 16 |
| in flight in a keyspace | 4 pages, and no new one beyond 65,536 ids |
| in flight in all | a window of 64 KiB to 32 MiB |
| rate | `max_announce_rate`, if set |

A request above 2 kB waits for the window, and then follows a small `Reserve`, which costs one round trip and does two jobs.

- **Links.** Its round trip shows the queues on the way. The window shrinks when that is 10 ms above the server's recent lowest, plus an allowance for jitter, and grows otherwise. For a server that was never measured the limit is 350 ms.
- **Servers.** A server grants as many entries as keep a write's time there near 250 ms, and tells other writers when to ask again. While a `Reserve` waits over 10 ms for a core, it grants one write at a time and pauses between them, which keeps reads fast. The oldest write goes first, so quorums complete one after the other. A write that no server has served for its timeout ends `UNCONFIRMED`.

A refusal as busy is retried with exponential backoff. `Extend` has its own lane and its own limit, so new records cannot keep renewals out.
