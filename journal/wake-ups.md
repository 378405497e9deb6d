# Wake-ups, hand-offs and packets

## The problem

In the first full run of `scale-production.json`, with a process for each peer and 156 of them on 4 cores, Go's scheduler and its monitor thread took 12% of the peers' CPU time during the bulk writes, and 21% in the overload that followed. They were over half of an idle peer's. Caches are cold there, so a context switch costs more than most handlers.

Times are from 4 cores of a shared AMD EPYC guest. One binary's figures varied by 25% between consecutive runs, so variants ran **at the same time on the same cores**, unless the text says otherwise.

## Where the wake-ups came from

| Cause | Fix |
|---|---|
| The runtime registers each socket for writability, so each sent packet woke a thread that was waiting in `epoll`. | A socket is registered only with a poller's own `epoll` instance, for reading. The runtime watches that instance. |
| A runtime timer starts a goroutine, which wakes a second thread and grows a stack. The monitor thread wakes for it too. | Timers use the poller's `timerfd`, and run on its goroutine. |
| Any ordinary system call wakes the monitor thread, which then polls every 20 µs. The send buffer was sampled with two such calls every 16 packets. | One raw call. The monitor fell from 4.9 to 0.7% of the servers' time in `lab/gateway`. |
| After each write or fsync, the monitor polls in the same way. | A timer slack of 1 ms. A `timerfd` ignores it, so the protocol's timers stay exact. |
| Each offloaded task started a goroutine and grew its stack, at 1 to 2% of the profile. | Up to 16 idle goroutines are kept. Not timed alone. |
| A server read its certificate file every second, and each peer polled its heap every 2 s. | The file is read after a renewal. A quiet heap is looked at after a collection. |

With 22 servers and 20 clients, a process for each, and bulk writes and lookups, in one run:

| | CPU, ms/s | Context switches/s | Found p99 of 93 lookups, ms |
|---|---|---|---|
| `f01beafe` | 857 | 21,400 | 116 |
| pollers, the raw call, and prekeys in batches | 776 | 17,800 | 286 |
| and the slack | 661 | 10,800 | 63 |
| and one thread for each process, which was not adopted | 613 | 7,600 | 193 |

The first pollers had the defect below, which may explain their p99.

### Idle peers

Three networks of `wayfern serve`, each with 40 servers, 10 clients and production timers, in three periods of 40 s. Each process had 4 threads.

| ms/s; context switches/s | Server | Client |
|---|---|---|
| `9970e67` | 1.95 to 2.08; 22 to 31 | 0.77 to 0.83; 7 |
| `f01beafe` | 2.32 to 2.45; 31 to 40 | 0.81 to 0.85; 7 |
| all of the above, in an earlier run | 1.15 to 1.37; 11 to 12 | 0.45 to 0.51; 5 |
| and a cheaper status page | **0.88 to 0.95**; 8 to 10 | **0.20 to 0.23**; 2 to 3 |
| target | 0.7 | 0.15 |

**Wrong guess.** The lab's `idle.json` showed a client as almost nothing but the scheduler and the lab's own calls. In the real binary, over half was the status page, which gathered every metric each 5 s and compared the network file with the revision for it. It now gathers six. Three periodic goroutines remain most of a client's time: that sample, the health log and the address check. A server's is its renewals, with their health query and saved state.

**A mistake in that measurement.** Those networks kept the default `max_servers_per_subnet`, so only 16 of the 40 servers were members, and the others repeated their joins. With all 40 admitted and ready, in three periods side by side:

| ms/s; context switches/s | Server | Client |
|---|---|---|
| `9970e67` | 1.65 to 1.73; 23 to 24 | 0.81 to 0.96; 9 to 11 |
| now | **0.72 to 0.80**; 7 to 9 | **0.15 to 0.25**; 2 to 3 |
| an experiment without those three goroutines and the certificate's check | 0.53 to 0.57; 5 | 0.03 to 0.15; 0.2 to 1.1 |

The figures fell from period to period, and the client met its target only in the last, with 0.145. So both targets are **missed**, by what the status page's 5 s resolution, the health log and the two checks cost. Each wake-up of a cold process takes about 0.5 ms, whatever it does. Aligning the three timers gained nothing (0.89 to 1.14 against 0.90 to 1.19 ms/s), since they already start together. Longer intervals would meet the targets, and were rejected: they would coarsen the page and delay a new address or certificate to save 0.02% of a core.

The lab's `idle.json`, with one thread for each process, gave 0.89 and 0.32 ms/s, against 1.21 and 0.57 for `9970e67` (one run, side by side). There the lab's own calls, and the monitor thread that they wake, are about two thirds of a client's profile.

### An idle client's bytes

`upkeep.json` gave 134 and 169 B/s for an idle client, against 24 at `f877862` and a target of 100. Its clients start just before the measurement, which covers about their second and third minutes. In one more run, which gave 94 B/s, they then asked for referrals 1.0 to 1.6 times a minute, which was 50 to 78 B/s of messages. A reply has about 3 kB, since each contact comes with its prekey, and the request is padded to 0.6 to 0.9 kB. The scenario's heartbeat every minute adds about 15 B/s.

Later the referrals become rarer: 0.8 a minute and 31 B/s of replies among 300 simulated servers. Real clients among 100 servers sent and received 9 to 52 B/s in each of their second to fifth minutes, and 28 on average. So the prekeys cause the rise, and the target was **missed** in two of three runs, in a client's first minutes. They stay, because they save a round trip in its lookups.

### Two mistakes in the pollers

- **Yielding after each batch.** It was meant to let workers run. Beside a busy worker the poller then read 32 packets in each time slice of 10 ms, so the queue formed in the kernel, which has no lanes. In `BenchmarkOverload`, over half of the requests beside the overloaded kind failed. No test noticed. A poller now drains its sockets, and the benchmark is back at a p99 of 40 to 49 ms for reads beside writes, against 46 before. `TestBacklogIsReadWithoutYieldingToBusyGoroutines` covers it.
- **One poller for each thread.** Go divides the threads equally between busy goroutines, so 300 sockets got the share of one worker. With 340 saturated peers on one thread, the p99 of found lookups was 1,324 ms, against 1,057 with 8 sockets for each poller and 954 with one. CPU times were 1,127, 1,156 and 1,185 ms/s (one run).

The lab's comparison also broke, because kad-dht's QUIC needs `ReadFrom`. Its nodes now get a socket that reads as before. Their link delays end on the runtime's timers, up to 1 ms late, and Wayfern's up to 0.25 ms.

In processes with hundreds of peers the pollers gained nothing that could be measured: the scheduler's share fell from 8.8 to 6.1%, and the pollers took as much.

## First contacts

| Operation, µs (one run) | In use | Standard library | CIRCL | curve25519-voi |
|---|---|---|---|---|
| X25519 agreement | CIRCL | 51 | 32 | 57 |
| X25519 key pair | CIRCL | | 21 | 11 |
| signature | standard library | 24 | 29 | 13 |
| verification | its arithmetic | 64 | 73 | 39 |

curve25519-voi would save about a fifth of a writer's handshake, but has had no change since 2023 and no release, so it was not taken.

- **Prekeys are verified in batches.** The calls of one callback wait until it ends, which they did anyway for `sendmmsg`. A first contact went from 223 and 234 µs to 187 and 193, for both ends (`BenchmarkLookupContacts`, alternate runs, with the pollers). A forged prekey makes its batch cost both checks.
- **Writes in prekey sessions were not built.** They would save two packets, two agreements and two key pairs, and add a verification: by estimate 2% of the main job. But a dump of a server's memory would then let an attacker on the path pose as a writer to it.

## Packets

On the cluster, the tunnel's CPU time followed the number of packets, and most were fragments of writes. Each reserved room for a proof. A fragment now has 1,133 B instead of 1,000, which is 12% fewer packets for a large request (computed). Packets above 1,200 B would need a probe of each path, and most of a writer's sessions send too few to pay for it.

## The gateway: a wrong guess

The study blamed hand-offs and wake-ups, and proposed loops that run to completion. Each part was tried behind a switch, in `lab/gateway` on 8 cores of an idle 32-core guest, with four variants at a time and three runs:

| Variant | Gateway at 1,000/s, µs | Servers, µs | Absent p99, ms | Failed of 16,000 at 4,000/s |
|---|---|---|---|---|
| 4 loops | 1,230 to 1,426 | 1,768 to 2,094 | 6 to 11 | 2,178 to 3,519 |
| … that always run on the poller | 1,353 to 1,456 | 1,916 to 2,069 | 9 to 10 | 1,206 to 3,941 |
| 1 or 2 loops | 1,255 to 1,383 | 1,886 to 2,094 | 30 to 41 | 1,287 to 5,320 |
| … on the poller, with lookups started on the caller's goroutine | 1,210 to 1,297 | 1,881 to 2,005 | 23 to 39 | 908 to 2,527 |
| … and a busy socket polled every 500 µs instead of waking a thread | 1,161 to 1,245 | 1,824 to 1,997 | 19 to 49 | 1,766 to 2,811 |

The best saves 11% and quadruples the p99, so none was kept. The switches were throwaway code, and are not in the history. Profile-guided optimization gained nothing either: 693 and 715 ms/s against 670 and 683, in the run with bulk writes.

## The gateway before and after

`lab/gateway --records 10000 --rates 500 --duration 5s` on 4 shared cores, in two series of three alternate runs. No lookup failed or was wrong.

| | Gateway, µs | Servers, µs | Absent p99, ms |
|---|---|---|---|
| `9970e67` | 1,546, 1,579, 1,389 | 3,277, 3,654, 3,131 | 30, 80, 33 |
| now | 1,403, 1,317, 1,120 | 2,300, 2,065, 1,669 | 21, 14, 8 |
| `f01beafe` | 1,640, 1,503, 1,578 | 2,658, 2,461, 2,521 | 25, 18, 15 |
| now | 1,380, 1,251, 1,276 | 2,234, 2,063, 1,956 | 10, 7, 10 |

## Reads after withdrawals

[Bug 299](bug-299-fragmented-leases-slow-reads.md) asked for a read's cost to stay within twice its value before random withdrawals. On 3 real servers, after half of one provider's ids were withdrawn, in one run for each size:

| Servers' µs per lookup, before and after | Found | Absent |
|---|---|---|
| 200,000 ids | 280, 369 | 224, 326 |
| 1,000,000 ids | 490, 561 | 270, **740** |

The last misses it. Decoding leases is no longer the cause: in the smaller run, reading pages rose from 18 to 42% of the profile, mostly in Pebble. The index cannot give the digest of a page that has a withdrawal, so by reading, a prefix with one sends a read for digests to the store until it expires. The outline now includes withdrawals. On a busy machine, in one run each:

| Servers' µs per lookup, before and after | Found | Absent |
|---|---|---|
| 1,000,000 ids, measured twice afterwards | 322; 401 and 332 | 262; 291 and 335 |
| 10 providers of 30,000 ids, three turnovers of half, in serve-both | 461; 553 | 325; 363 |

Both are within 1.3 times. Only a key with over 16 withdrawn claims still sends a read of digests to the store.

## What stands in the way

These changes left the targets of 600 µs for the gateway, 850 µs for the servers and 6,000 lookups/s **missed**. [Bundles](bundles.md) came next. Shares of one profile at 600 lookups/s:

| Gateway, 1,350 µs | % | Servers, 108 µs an answer | % |
|---|---|---|---|
| sending; over half is the interrupt that wakes a server's core | 26 | sleeping and waking in `epoll`, and the poller | 23 |
| receiving, scheduler and poller | 12 | sending and receiving | 18 |
| HTTP | 15 | transport | 16 |
| lookup, routing, relay and views | 18 | event loop and codec | 12 |
| transport, codec and event loop, with 6 for clocks | 23 | index, store and digests | 16 |
| the rest | 6 | the rest | 15 |

No function of the project has over 5%. A saturated server answers in 17 µs (`BenchmarkServerCPU`), and the same path takes several times that after a context switch, because its code and data have left the caches: one small allocation takes about 0.7 µs. Allocation is 8 to 10% on both sides, spread over 30 call sites. So pooling everything would give a tenth, and only fewer packets would give a half. That means several reads in a packet, which pays only when a gateway has few servers.

Next, for a gateway of a large network: choose a lookup's loop by its position instead of a hash. Each loop would then hold the sessions and views of only its part of the network, without sharing anything. By estimate that saves 5% at 60,000 servers. It needs a guard against CIDs that are chosen to fall on one loop, and a benchmark with added loops and thousands of servers, which the lab lacks.
