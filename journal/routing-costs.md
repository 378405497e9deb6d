# What routing costs at the capacity

## Problem

`scale.json` fills 32 cores ([bug 381](bug-381-cliff-at-the-capacity.md)). In a run of `fc6a40cf` that lost 10 to 20% of its CPU time to compilers, 4.2 of 11.6 million calls were walks, probes, views and heartbeats. No function of routing stood out in the profile, so the calls had to go. Per 10 s:

| Calls, thousands | Idle | Lookups, calm | Worst of the wave and its overload |
|---|---|---|---|
| Reads | 0 | 260 | 295 |
| Walks | 11 to 17 | 26 | 58 |
| Views | 0 | 15 | 83 |
| Probes | 5 to 7 | 7 to 12 | 58 |
| Heartbeats | 36 | 36 | 34 |

## Method

A temporary patch counted each query by its call stack. All figures are single runs unless they say otherwise, on 4 cores of a shared machine. The simulated scenarios are variants of `scale.json`:

| Name | Servers; clients | Load |
|---|---|---|
| wave | 900; 1,200 | 80 lookups/s, while 15% of the peers restart for their upgrade. Counts omit the warm-up. |
| overload | 450; 2,550 on 12 machines of speed 0.3 | 650 lookups/s for 50 s, with that wave |
| outage | the same at speed 0.5 | 170 lookups/s; all servers lose power for 10 s |

## Changes

| Cause | Change | Gain by itself |
|---|---|---|
| A restarted client probed 8 random saved contacts and 8 seeds, and seeded each keyspace. | Contacts are saved fastest first, and it probes 2. Other keyspaces wait for the base table. | Wave: 2,749 probes to 604, each with a handshake |
| Each pass of a fill asked for all 8 segments, in both keyspaces, and noise in the estimates of the network's size caused more. | One query finds the sources. A tick checks one segment, and growth counts from a doubling. v1 fills v2 from half of the servers. | Wave: 10,759 fills to 4,911 |
| A restarted server seeded every bucket before its first fill, and probed with handshakes. Every table that listed it probed its new version at once. | It resumes like a client and fills with prekeys. The new version gets the next routine probe. | Wave: 52,834 probes to 40,709, and 40,204 with a second round trip to 19,089 |
| Any second round trip cost a client its prekey, also one for a large reply. | It keeps the prekey until it gets another. | Not visible alone: 7,839 reads without a prekey before, and 7,913 after. It is 4,603 with the servers' changes. |
| Each replica that announced a view got a request for it once the last was overdue. | Under load, at most 2 are in flight, and the first is part of the walk's read. | 7 requests to at most 2 in `TestSaturatedServersGetFewRequestsForAView` |
| Failed heartbeats, and a server's restart, walked to all 20 neighbors. | They end once 3 servers name the cached view. | Outage: clients' queries 34,481 to 19,733, and servers' in v1 24,652 to 3,417. With the row above, 73.6 to 79.3% of the lookups were answered, but that build also had changes to the transport. |
| A client's first lookup used the prefix length of the empty stores, so its replies were truncated or took a second round trip. | It asks up to 5 replicas first if the latest suggestion is 2 bits above the median. | 20 short prefixes to at most 7 in its test. Not timed. |
| The pacer only delays upkeep, by at most 3 s. | Under load a client skips its fills, and a restarted server fills 4 slots a bucket. | Overload: 83.5 to 86.2% answered. Outage, three seeds: 82.0, 81.3 and 83.0% to 81.1, 81.6 and 83.2%, so nothing. |
| A certificate's 3 signatures were checked singly. | One batch | 185 to 208 µs to 147 to 160 (three alternating runs) |

Simulated `lookup.json` has the same medians within 2%, and 20% fewer walk queries. Its cold clients have a p99 of 837 and 526 ms in two seeds, against 838 and 543 ms.

## Together with the period's other changes

`scale.json --scale 0.125 --processes 4` on real sockets. The newer builds also have changes to lookups, writes, recovery and the transport, so these rows do not measure routing alone. Under 0.5% of the CPU time was stolen in the runs on 2 cores.

| Cores | Build | Answered, % | Ids `STORED`, % | Worst 10 s, % answered | Timeouts in the second 10 s after the load |
|---|---|---|---|---|---|
| 4 | `fc6a40cf` | 99.6 | 100 | | |
| 4 | with the first six rows, and a first form of the seventh | 100 | 100 | 100 | |
| 2 | `fc6a40cf` | 13.0 | 5.4 | 3 | 15,914 |
| 2 | `371b9c69` | 66.0 | 99.99 | 23 | 68 |

`peak-faults.json` at full size made 1.6 million view calls instead of 4.2, 2.3 million walk queries instead of 4.5, and 1.7 million probes instead of 2.1, at `efcd41c4`. That build lacks the last two rows.

## What broke

- **A faulty first source names all further ones.** Walks through its invented referrals took over a request timeout in 11 of 16 seeds of their test, and in 8 before the change. A walk now prefers contacts that have answered once 2 candidates are overdue, and a fill does after one silent referral. 1 of 16 seeds remains.
- **A reader whose replicas have all left** failed in 5 of 24 seeds, and in none at `fc6a40cf`. A silent peer probed other servers only while it held a query, and the lookup no longer had one held; which change caused that was not traced. It now probes whenever it queries, skips servers with an unanswered query, and tries those that a coordinator names. All of 40 seeds pass. With 20 of 28 servers gone all of 24 do, against 18 at `fc6a40cf`. Letting the lookup's walk skip the silent replicas gained nothing.
- **Cold clients** made 2 more requests while v2 waited for the base table, so a waiting lookup ends that wait.

## Not changed

- **Heartbeats** are 8% of the calls under load, and almost half of the idle ones. Fewer would change the census. Fetching a changed view from one of the 3 servers would save under 1% of the packets, by estimate.
- **Prekeys of restarted servers** are stale at every client that has them, which gives 5 to 8% of the reads after a wave a second round trip.
- **A restarted server** still makes about 300 queries, counting the probes that it causes. Most rebuild its table, since only an answer adds a contact.
- **A shorter window for the prefix length** would need no wait, but would let fewer faulty servers lengthen it.
