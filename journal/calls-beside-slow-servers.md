# Bulk calls beside slow servers

Problem: in [the main job](where-the-time-goes.md), a call meets nearly every server, and a few cells have 6 slow replicas of 20. In run 4 calls lasted up to 790 s, and 5% of the ids had no result. The median of every provider's machine was long, and calls that began between 140 and 200 s all ended near 235 s, so they waited for the same servers. [Earlier changes](bulk-calls.md) had also slowed one announce and the lookups beside it.

Simulated figures are single runs unless noted. Traces came from temporary code that logged each request, refusal and attempt.

## What a call waited for

| Finding | Change |
|---|---|
| A server with late reads keeps a 32nd of the time for writes. A write that blocked a quorum went first there, and still waited for each pause of up to 4 s. | `Reserve` has a flag for it, which skips the pause. The server's backlog of 400 ms still bounds it. |
| A retry asks only the servers that failed, so it never had half of its region finished, and never counted as blocking. | The rule counts the holders of each cell, those of earlier attempts included. |
| Under a superseded view servers store without acknowledging. The attempt then waited 50 to 98 s for its slowest server, where the next one had its quorum within 2 s. | It ends once each cell has a quorum of holders. |
| After its quorum an attempt waited up to twice as long again, and each refusal counted as progress. | At most 5 s, if a server has been busy. Repair brings the other copies. |
| A call then waited as long again for a keyspace that is not required. | At most 10 s. That write goes on. |
| A write that a new policy added to an old call ranked behind all younger calls, and best-effort writes ranked with required ones. | The rank is the call's age, and 0 in a keyspace that is not required. |

The first change by itself, with 150 servers and 150 providers, and a fifth of the machines at a 25th of the speed:

| | Calls at 60%; 70%; 80% | 90% of the ids | Lookups answered |
|---|---|---|---|
| before | 26; 39; 43 s | 84 s | 98.8% |
| after | 4.3; 4.7; 21 s | 60 s | 99.2% |

The slowest fifth are the providers on the slow machines. That scenario has no view change. The next four changes were measured together on the scenario of [bug 9](bug-9-bulk-calls-at-scale.md), and each has a test in `test/sim/announce/stragglers_test.go`, whose call took 62, 65, 43 and 60 s without them, against limits of 7, 9, 19 and 42 s.

| Bug 9's scenario | Seeds | Calls of 20 that ended | Longest of those, s |
|---|---|---|---|
| before | 3 | 14 to 16 | 133 to 162 |
| the first five changes | 4 | 17 to 20 | 99 to 155 |
| and cheaper restarts and catch-up | 6 | 17 to 20 | 90 to 137 |
| and the call's age | 6 | 17 to 20 | 99 to 126 |
| and best-effort writes last | 6 | 19 to 20 | 91 to 121 |
| the same | 6 more | 18 to 20 | 89 to 140 |

Restarting a superseded attempt as soon as one server had failed and half had finished gained nothing in 4 seeds, nor in 6 with the last two changes. It was dropped.

**Wrong guess:** that delayed first packets would collapse the window. With 900 servers, and 30% of first contacts delayed by a mean of 1 or 3 s, a call of 6,000 ids took 5 s and 6 to 9 s, against 0.5 s. So views are still fetched one after another.

## The window

The window of a fast link shrank only after three late samples in a row. That rule, not the size of requests, had slowed lookups. `slow-links.json` with 90,000 ids and 150 lookups/s, in the first 15 s:

| Version | p99, first provider; absence | All ids stored |
|---|---|---|
| `f01beafe` | 155; 266 ms | 27.7 s |
| three late samples | 257; 439 ms | 20.0 s |
| every sample counts | 149; 255 ms | 19.6 s |
| and requests of an eighth of the window only | 141; 237 ms | 26.8 s |
| **every sample counts, and a fast link keeps 32 KiB** (2 seeds) | 153, 179; 274, 297 ms | 17.7, 18.2 s |

Halving `maxTransmissionTime` by itself took absence from 466 to 425 ms at 60 lookups/s, which is within the noise. On busy cores and beside slow machines, the rule had no measurable gain. The floor stays because a window of one request serializes a call's 1,800 round trips, which only real machines have shown.

On real sockets, with all servers in one process on 3 cores:

| | Earlier | Now |
|---|---|---|
| 20,000 ids on 60 servers, 4 announces in one network | 5.8 to 7.2 s at `f01beafe`, beside other work | 4.7 to 5.8 s |
| lookup p99 beside 60,000 ids on 300 servers, 2 announces | 281, 306 ms at `9970e67`; 355, 642 ms at `2d4d8272` | 304, 277 ms |

The 7.7 to 14.8 s of `2d4d8272` did not recur: `26fc64f8` took 5.0 to 7.0 s, so there was nothing to bisect. Its slower announces had refusals of up to 1.9 s from the budget, which the first change shortens. The figures for `9970e67` and `2d4d8272` are from earlier runs.

### The tail on real machines

The sixth run on 128 machines had the first five changes and the rule above. **Its tail was no shorter:** calls that began at 340 to 400 s had a p90 of 130 to 160 s, against 85 to 170 s in run 5. But providers that had just restarted took 5 s in the median at the same time, on the same servers. So the providers' own state was the limit, and my reading of run 4 explains at most a part.

A delay counts from 10 ms only for a server whose round trip is known, and a client learns more of those with each lookup. One sample over 40 ms late then took the window to 8 kB, which is one request. The floor of 32 KiB did not apply, since requests of 7 kB cannot show that a link is fast. The window now falls below it only after three such samples in a row.

| Simulated | Before | After |
|---|---|---|
| 400 servers, jitter of 25 ms, calls of 1,400 ids after lookups: median; longest | 11.4; 16.2 s | 4.6; 7.1 s |
| slow links as above: p99, first provider; absence | 153; 274 ms | 159; 289 ms |

That this caused the tail is an inference from those two observations. No run on machines has had the change, and none has recorded the window.

## What remains

**The first million** took 58.3 s on 32 cores (`630f0787`, one run), which is 1.65 times kad-dht's rate and misses 3. The machine had 11.6 busy cores. The limit is the provider's one thread for its socket and event loop. In a profile of 60,000 ids, it took 44 µs an id without the trace's own time, which allows 23,000 ids a second:

| Part | µs an id |
|---|---|
| `sendmmsg`, which on loopback also delivers | 11 |
| receiving, with the lab's delays | 9 |
| encoding | 6 |
| encryption | 4 |
| batches, the window, probes and replies | 14 |

The catalog takes 5.4 s before the first request, so the target needs 26 µs or less. Encoding, encrypting and sending on other threads would remove 21 µs by this table. That was not measured. A second run had 1.74 times kad-dht's rate.

**A renewal of 100 ids** misses 3 ms an id. It is 600 requests on new sessions, on 300 servers:

| Stores on | Announce, ms an id | Renewal |
|---|---|---|
| ext4, two runs | 8.7, 8.5 | 7.6, 6.6 |
| tmpfs, one run | 7.4 | 4.8 |

tmpfs bounds what an `Extend` that shares a sync could gain, so that was not built. The rest is flat: of the servers' time, handshakes are 11%, the lease's signature 7%, and the store's own work 6%. The target needs fewer requests, which means fewer than 20 replicas, or a renewal that servers pass on.

On 1,000 servers, after the first million, one run had 36 ms an id and 24 ms for the renewal, against 13 and 10 ms at `f877862`. It waited 275 s for the host's cores, and the difference is not traced.

**`scale.json`** left 139,000 of 507,000 ids without a result, and answered 96.5% of its lookups (`630f0787`, one run, with 88 s of waits for the host's cores). 26 to 29 of 32 cores were busy throughout. Calls took 6 to 11 s in the first seconds of the load, and nearly all later ones ended only after the lookups had stopped. Writes yield to late reads by design, and that machine has no core to spare. A second run, at `24283042` and with 19 s of such waits, left 72,000 and answered 99.88%. With 200 servers and no limit on CPU time, the same timeline stores every id, and its longest call takes 4 s.
