# Gateway throughput and HTTP overhead

Targets: one process serves 10,000 lookups/s, and HTTP adds under 1 ms at p99. Both are missed. `docs/http-api.md` has the final figures and the commands.

## The problem

`lab/gateway` showed about 400 lookups/s on a busy machine, and a collapse above that: answers took 14 to 30 s although the timeout is 10 s, because the timeout began only when the event loop reached the lookup.

I expected JSON, base58 and multiaddr formatting to matter. They do not: the handlers are 5% of the profile, and all of `net/http` is 11%. A lookup that proves absence, or lists all providers, sends about 20 requests per keyspace, and 60% of its 2.7 ms of CPU ran on the one event loop. So the encoding was left alone.

## Changes

All runs are on an idle 32-core AMD EPYC guest, three of each version, unless noted.

| Change | Before | After |
|---|---|---|
| More loops and the admission limit, together (2ed9db3, d336aa6), at 2,000/s | p50 6.9–12.3 s, up to 11% failed | p50 33–129 ms, none failed |
| More loops alone (2f87ce7, with `maxDefaultReaderCount` 1 and 32), at 2,000/s | p50 2.5–3.3 s, up to 13% failed | p50 2.5–2.6 ms, p99 6.5–7.3 ms |
| The same at 400/s, whole result through the Go API | p99 9–16 ms | p99 5.1–5.7 ms |
| Ballast of 16 MiB per added loop, with selection by key (0234510); one run each on 12 cores of a busy machine | 2.08 ms of CPU per lookup; background GC 10% | 1.90 ms; background GC under 4.5% |

**Admission.** At most 8 new lookups are in a loop's queue, and the others wait outside it. A limit on running lookups was rejected without a test: the right value depends on the round trip, and it would refuse lookups whenever slow servers keep others waiting. The limit was not timed by itself. With one loop at 2,000/s, the version without it (2ed9db3) answered after up to 12 s, and the one with it (2f87ce7) ends each lookup about 5 s after its start at the latest, but the transport also changed between them.

**Selection.** d336aa6 took the least busy loop. That spreads one popular key over all loops, which then cannot share its requests, so 0234510 selects by a hash of the key. The two were not compared under a flash crowd.

**Census.** Added loops have a router and a finder but no peer, so they send no heartbeats. Whole clients would have counted one gateway 16 times.

## Wrong turns in the benchmark

- At d336aa6 the machine saturated near 3,000/s while the gateway used about a quarter of it. The 40 servers ran with 32 threads each. They now get one thread each.
- The difference between the p99 of HTTP and of Go lookups ranged from -3 to +5 ms with 250 samples each. The benchmark now subtracts the inner call's time from each request.
- A new client in a network without upgraded servers is not a reader of one keyspace: it walked the empty v2 keyspace on every lookup. The one-keyspace rows use `wayfern-v1`.

## What is left

The gateway spends 1.3 to 1.7 ms of CPU per lookup, of which a quarter is `sendto`. On loopback that includes waking the receiver. At 10,000/s it needs 13 to 17 cores, and the servers and the load generator need more than the rest of the machine. A gateway with a machine of its own was not measured. Fewer requests per lookup, and one `sendmmsg` for a lookup's fan-out, are the next steps.

The added time of HTTP is 0.4 ms at the median and 1.2 to 1.4 ms at p99. It includes Go's HTTP client, which shares a process and a garbage collector with the server in that stage. The two sides were not separated.
