# What the slowest lookups wait for

The medians of lookups were at their floors, and most p99 targets were missed. This entry has each target, what traces of the slowest 1% showed, and the attempts. The traces came from temporary code that set `Options.IsTraced` in the simulator. Times are p50/p99 in ms. **Figures are simulated**, in one run for each seed, unless they say otherwise.

## Targets

`lookup.json` at `70a5b7fa`, unless the row says otherwise. The **larger copy** has 400 clients with as many lookups each, and 4,000 absent ones, since a p99 of the scenario itself rests on 2 to 7 lookups.

| Figure | Target | Result | |
|---|---|---|---|
| client, first provider | 40/150 | 36/142; old readers 37/188, and 33/87 in the larger copy | met by new readers |
| client, not found | 285/450 | 283/453; old readers 252/584. Larger copy: 284/505 and 252/442. | [p99 missed](#clients) |
| warm gateway, not found | 250/380 | 262/431 and 263/431 | [missed](#gateways) |
| … with one keyspace, seeds 1 to 3 | 215/335 | 211/331, 211/331, 221/332 | p99 met; p50 in two seeds |
| … with an absence quorum of 12, seeds 1 and 2 | below 185/320 | 181/321, 182/302 | p50 met; p99 in one seed, and in none against the later `fullrt` run below |
| cold client, p99 to the first provider | 700 | 837, of 694 lookups | [missed](#cold-clients) |
| not found while v2 is complete and v1 is written (`lookup-complete.json`) | none | client 346/645, gateway 322/552 | two rounds in series, [for privacy](bug-316-prefetch-sends-a-v1-prefix.md) |
| stored content after a crash at 70% of the capacity | twice the calm p99 | 3.8 to 8.3 times | [missed](bug-311-slow-first-provider-after-a-crash.md) |

The two rows with one keyspace use 1,000 servers that start in new-only, and 6 gateways at 180 lookups/s.

On real sockets, in three runs of `3b10e98a` that alternated with `9970e67`, with no wrong answer and no failed lookup ([method](../docs/performance.md)):

| Figure | `9970e67` | `3b10e98a` | |
|---|---|---|---|
| client, first provider | 64/285-375 | 37-38/143-146 | met |
| client, not found | 533-548/948-1,042 | 286-289/497-546 | missed |
| gateway, not found | 273/546-705 | 255-273/433-476 | missed |
| cold client, p99 | 985-1,444 | 678, 724, 871 | missed in two runs |
| `flash-crowd.json`, other keys' p99 over calm; at most 1.5 | not run | 0.99-1.00 | met |

A lookup's traffic rose from 8.8-10.3 kB to 12.5-15.2 kB. Warm `fullrt` took 183/245 ms for absence in one run of that machine, so the quorum of 12 matches its median, and not its p99.

| Other promise | Fix or cause | Test |
|---|---|---|
| No lookup is refused below 70% of the capacity | [the limiter](limiter.md) | `TestBurstsOfLookupsCostNone`, `lookup-bursts.json` |
| Slow proofs delay no first provider | the same | `TestSlowAbsenceProofsDelayNoFirstProvider` |
| A flash crowd | [calls share a lookup](bug-26-seed-dependent-tests.md#the-flash-crowd) | `TestCrowdOfCallsWaitsForALateFirstReply`, `flash-crowd.json` |
| Unstable paths | [bug 275](bug-275-unstable-path-taken-for-overload.md), fixed | `TestDriftingRoundTripCostsNoLookup` |
| Absence without a fault | [bug 12](bug-12-unavailable-without-a-fault.md), open from a round trip of one epoch on | `TestDistantReaderProvesAbsenceWhileEachEpochHasAJoin` |
| Gateways on a starved host | [a long timeout exempts a lookup from refusal](limiter.md#gateways-on-a-starved-host) | none; nothing was changed |
| `GetHistory` returns to its idle rate | fixed | `TestHistoryCallsEndAfterAWaveOfJoins` |

## Clients

Of the larger copy's 3,992 absent lookups, 138 took over 450 ms. Only 3 of those waited for a retransmission, which had been the first guess.

| The last reply waited for | Before | After | Change |
|---|---|---|---|
| a handshake, since a cached view's members had no prekeys | 33 | 3 | The reader asks the nearest replica for the view again, and postpones only the reads that lack a prekey. |
| a view from at least 200 ms on: the server asked was outside the region, or a packet was lost | 40 | 7 | A walk has two requests for the view in flight if the server is over 120 ms away. |
| a view from a distant server, without a mistake | 60 | 79 | none |

The two changes went in together. The p99 fell from 539 to 509 ms for new readers, and from 513 to 431 ms for old ones, for 7% more bytes in views. The same lookups a few commits later gave the 505 and 442 ms above.

**The limit** is readers in South America, 4% of the clients. They ask for v1's view after 50 ms, its nearest member is 141 ms away, and the 18th replica 301 or 331 ms. That is 492 ms or more, in over 1% of all lookups.

## Gateways

One warm gateway in six is in South America. It reads v1 once v2 has had 100 ms, and the 18th replica takes up to 331 ms: 431 ms, for 6% of all lookups. So both targets depend on how early v1 is asked, which shows v1 servers what v2 could have answered:

| v1's view after; v1's reads after | Client, new | Gateway | Found in v2, but v1 got the prefix: clients; gateways | … or any query: clients |
|---|---|---|---|---|
| **50 ms; 100 ms** | 284/505 | 254/431 | 1.5%; 8% | 19% |
| at once; 100 ms | 253/472 | 253/431 | 2%; 8% | 79% |
| at once; 45 ms | 252/458 | 248/376 | 19%; 35% | 82% |

The last row meets the gateways' target, and nearly the clients'. It discloses 4 to 13 times as many prefixes, so the delays stay. With one keyspace, 0.9% of the lookups exceed the floor of 331 ms, mostly after a change of view or three lost packets.

## Cold clients

An earlier p99 of 550 ms was the slowest of 67 lookups, and later runs gave 665 and 979 ms. With 694 it is 837 ms, before and after these changes. The slowest are again in South America: two round trips to a coordinator, two to a seed, and two hops, of 141 ms each. [Racing coordinators and seeds](prekeys.md#cold-clients) has removed the rest. Seeds with prekeys would save one round trip, and give about 696 ms. That needs coordinators to collect prekeys, and is not built.

## Three replicas restart

A proof of absence needs 18 of 20 replicas, so it waits while three are silent. With 200 servers, of which 0.44% a second are down for 6 s, lookups waited longer than the servers were down. Retransmissions backed off to 2 s, and a lookup's budget paid for only two of the three reads after their timeouts.

| Step, of 6,180 absent lookups | p99 | p99.9 | Failed |
|---|---|---|---|
| before | 3,611 | 9,623 | 1 |
| A lookup that lacks one answer sends each missing replica a packet every 400 ms | 2,898 | 7,544 | 0 |
| A relay's late reply does not count as a needless retransmission | 1,624 | 4,584 | 0 |
| `70a5b7fa`, which also polls the view each second | 2,180 | 4,623 | 0 |

The p99 is noisy: before the first step, an earlier commit gave 2,634 ms. The first step gained little by itself, because six relayed attempts at dead servers had emptied the socket's retransmission budget. On real processes, a lookup ended within 0.2 s after one of three paused replicas resumed, in 10 runs of 10. After a kill it took up to 1.4 s, because that budget lasts for about 3 s.

No reader can bring this p99 near the calm one while over 2.3% of the servers are silent. That needs [shorter restarts](restart-waves.md).

## Timeouts after a loss of machines

After 5% of the machines lost power in the fifth full-size run, 2.3% of all reads timed out, against 0.6% before, and still did 150 s later. A client there makes one lookup in 15 s among about 60 regions, so its cached views and contacts stay stale for many minutes, which probably explains the rate. It was left alone. Such a read is one packet, since fewer than 3 in 10 were retransmitted, and from 35 to 55 s after the loss the p99 of absence was 107 to 109 ms, against 75 to 97 ms before.

## Recovery from an overload

`simulated-overload-clients.json` requires definite answers from 5 s after an overload by 5,000 clients. When the overload ended, 9,400 of its lookups were still within their timeouts, and kept the servers saturated for 7 s. They belonged to the clients that had not yet had three refusals, since saturated servers drop most requests unread. Seed 1; the steps build on each other.

| Step | Definite from 5 s after | Answers in the whole run |
|---|---|---|
| before | 91 to 93% | 13,382 |
| Clients pause their tables' upkeep for 10 to 70 s | 96.2% | 13,819 |
| One lasting refusal confirms an overload if no server has served the client for 2.5 s | 99.9% | 14,844 |
| Thresholds fall faster on shared cores; a lookup awaits the reply to a query that has just been sent | 100%, also with seed 2 | 15,313 |

The faster thresholds had gained nothing as a first step, since the load was real. **The scenario does not pass reliably.** Two later commits failed it, by 2 and by 7 lookups of 2,226; the second, `70a5b7fa`, passed with traces, which keep calls from sharing a lookup. The margin is small: servers refuse for 1 to 3 s after the load has ended, and a client that is refused then backs off for 3 s more. During the two overloads the servers answer 160 and 75 lookups a second, of a capacity of about 330, so [that target](occasional-clients.md#what-stands-in-the-way) stays missed.

**Rejected: occasional clients refuse none of their own lookups** (`077b8ff9`). In one run of `scale.json`, 94 of 228 failures were such refusals. A simulated copy with 1,100 peers answers everything down to some CPU speed, and 93.8% at a speed that is 5% lower.

| Variant | Answered in that copy | `simulated-overload-clients.json`, absent |
|---|---|---|
| as committed | 93.8% | 99.9 to 100% |
| no local refusal at a mean interval of 1.5 s or more | 95.1% | 99.4% |
| … and three refusals to confirm an overload | 94.9% | not run |
| … and no confirmed overload at all | 97.1% | not run |
| no local refusal until a server reports a lasting overload | 94.1% | 100% |

So a lack of CPU time decides that share, and the rule for refusals moves it by about a point.
