# Stores that wait in their server

Problem: in [bug 380](bug-380-many-small-providers.md), each `Store` of about 29 copies came with an `Intent`, 1.2 `Reserve`s and 0.5 retransmissions. On that network a call costs about the same whatever it carries.

`small-requests.json` has the same ratios on 4 cores. Simulated figures are single runs of it, or of variants, with the machine model.

## The floor

A **pair** is one provider and one server in one keyspace. It needs one `Store`, and an intent for 11 of 20 replicas. The replica sets of a region overlap, so 13 of each take 0.70 of its servers, 12 take 0.65 and 11 take 0.60.

| Wrong guess | Measurement |
|---|---|
| The spare replicas are badly chosen. | In random networks of 1,800 servers, three other orders ask 0.68 to 0.73 of the servers. |
| Most `Reserve`s are granted at once, so a `Store` that a full server refuses can replace them. | That took them from 48,400 to 36,600 on real processes, and from 103,000 to 110,000 in a heavier simulation. On saturated cores the budget's pause is what paces the providers, so most servers are full most of the time. |
| Fewer regions in flight leave fewer waiters. | One region instead of 4 took them from 76,500 to 67,400. Keeping a region's slot until its quorum changed nothing. |
| The `Extend`s are fills. | Over half followed an intent under a stale view. The retry compared digests, although it had sent no record. |

## Changes

| Change | Reason | Gain by itself, simulated |
|---|---|---|
| A `Store` carries its call's age, and the server repeats the `Reserve` for it, for up to 4 s. An intent's reply says whether the wait is that short. | The waits are the flow control, but they need no packets. Earlier servers skip the extension, and grant intents as before. | `Reserve`s 76,500 to 73,100, since most waits there exceed 4 s; far more on real processes |
| While over a quarter of the intents' replies deny that, a write has one region in flight. | Waits then fit the queue. | `Reserve`s 73,100 to 53,700; median call 34.0 to 30.8 s |
| A retry compares digests only after a `Store` was sent. | see above | `Extend`s 8,500 to 3,100 |
| Retransmissions wait twice the recent time in servers, and those of an intent with spares 250 ms. | The transport took a queue for a loss. | repeated `Store`s 6,700 to 4,900, beside the transport's own margin |
| That also applies to the first call of a session. | The transport dropped it until the proof was accepted, and most writes are first contacts. | repeated intents 6,300 to 2,200 |
| While servers keep requests for over 50 ms, a request leaves the window after the links' mean round trip. | Group commits and queues would otherwise divide the rate of a window at its floor by 3. | 8 calls beside a delay of 200 ms: 5.2 to 2.4 s |
| Up to 8 cursors fetch views, and up to 16 regions are in flight if the window is large. | A call on an idle network waited for 64 views and 16 rounds of regions. | 16,384 ids on 1,800 worldwide servers: 14.2 to 10.7 s without cached views, and 6.9 to 2.3 s with them |
| The window's samples omit handshakes. | A distant first contact ended its fast growth. | the same: 10.7 to 5.0 s, and 2.3 to 1.9 s |
| Attempts that views supersede in a row back off. | In seed 4363632, six writes resumed together and met five views in 0.3 s: 25 attempts of up to 41 requests. | about a fifth of those attempts, by their trace. The seed passes, but any change of timing alters it. |

A queue of 8 s lowered the `Reserve`s of an overload by 6,200, and added 8,100 polls of the transport, which waits at most 2 s. So beyond 4 s a provider still asks.

## Real processes

`small-requests.json` on 4 cores of a busy machine. The ids are offered in 20 s. The later rows include ever more changes of the store and the transport.

| Version | Median call; last, s | `Reserve`s | Repeated writes | `Extend`s | Repair, MB | Absence p90; p99 of 160 to 170, ms | Stolen, s |
|---|---|---|---|---|---|---|---|
| `fc6a40cf` | 16.3; 42.1 | 48,400 | 22,000 | 3,800 | 3.3 | 216; 471 | 6 |
| the same, beside a busy disk | 22.7; 47.4 | 81,900 | 51,600 | 3,700 | 3.4 | 164; 614 | 0 |
| the first four changes | 6.9; 29.6 | 12,200 | 13,000 | 2,200 | 2.0 | 266; 773 | 1 |
| and group commits | 2.4; 27.5 | 3,900 | 6,000 | 1,500 | 0.6 | 195; 869 | 3 |
| all | 3.2; 28.6 | 2,300 | 6,400 | 1,000 | 0.5 | 230; 1,263 | 0 |

Each run had 39,000 `Store`s, 30,000 intents and 9,000 probes. The two slowest lookups of each run have become slower, which was not traced.

`BenchmarkAnnounce`, once with 40,000 ids on empty stores, took 8.5 µs a bulk copy and 176 µs in calls of 5. Both are within or below the published ranges; the earlier commit was not run beside it.

## Full size

`peak-faults.json` ran once at `efcd41c4`, with the changes of the store and the transport. It lacked the cursors, the samples without handshakes, and the delay for a session's first call.

| | `6739bd8b` | `efcd41c4` |
|---|---|---|
| Bulk writes: 90% of the machines | 389 s | 128 s |
| All ids `STORED` | 98.0% | 99.8% |
| `Store`s; intents, millions | 14.9; 14.4 | 15.4; 13.6 |
| `Reserve`s; probes; `Extend`s, millions | 13.6; 1.9; 5.0 | 3.0; 1.5; 0.9 |
| Repeated writes, millions | 8.5 | 4.0 |
| Refused `Store`s | 2,000 | 664,000 |

The refusals are 9% of the `Store`s of the overload, and about 7 GB. They are probably those to full servers that had not answered an intent. A threshold for a `Reserve` that falls with the `Store`'s size might save some, and was not tried.

## Other scenarios, simulated

| | `fc6a40cf` | Now |
|---|---|---|
| slow links, 90,000 ids: last call; lookups' p99, first provider and absence | 23.4 s; 130, 228 ms | 22.6 s; 127, 226 ms |
| `write-overload.json`: last call; `Reserve`s; failed lookups of 3,307 | 89.8 s; 50,500; 0 | 88.2 s; 53,100; 1 |

The second offers ten times its capacity, so its waits are far beyond the queue.

## Why `scale.json` left a fifth of its ids

In one run at `fc6a40cf`, its 100 providers together sent under 1 MB/s while lookups failed, with hardly a `Reserve`. So their windows, which were not recorded, must have been near the minimum: on saturated cores every probe is late. For the next minute they sent 3 to 6 MB/s, with 2 `Reserve`s a `Store`. The ids need 2 GB. After the load the largest providers had up to 4 calls left, which run in series, and took 7 to 14 s each even on an idle network. Only that last part is changed here. Writes still yield on a machine without a free core.

## Not built

| Option | Estimate |
|---|---|
| Both keyspaces of a server in one request | About 8% of the CPU time in bulk writes. The two stores would still sync separately, and the two writes would have to advance together. |
| One intent ahead of the others, to find a stale view | A tenth of the intents, and most of their replies' bytes, nearly all after faults. It adds a round trip to each region. |
| An intent that one server passes on | A faulty server could invent the deadline. |
| A `Store` that has its own intent | The first 11 replicas would need a second call for the deadline. |
