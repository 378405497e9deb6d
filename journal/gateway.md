# Gateway throughput and HTTP overhead

Targets: one process serves 10,000 lookups/s, and HTTP adds under 1 ms at p99. `docs/http-api.md` has the final figures and the commands.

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

## Reaching 10,000 lookups/s

At `77a199e` a lookup cost the gateway 1.4 to 1.5 ms, and 14 to 20% failed at 10,000/s. The profile was flat: `sendmsg` 25%, allocation 9%, HTTP 12%, and nothing else above 5%. The benchmark now also reports the servers' CPU time, which was 1.6 times the gateway's. So the number of requests counts twice.

| Option | Result |
|---|---|
| Fewer clock reads, maps and hashes for each reply (`cab3249`), and one page read in place of two (`d025f5d`) | With the smaller digests of `1f8cb7e`: from 1,397 to 1,234 µs at 3,000/s, one run each on 16 cores. Not separated. |
| A repeated lookup asks F+1 replicas (`d8cb050`) | From 21.0 to 16.6 to 17.1 packets a lookup. It depends on the popularity: the most popular of the 10,000 ids has 0.8% of all requests. |
| Every found lookup asks F+1 replicas | Not built. It would send 14 packets, and miss a second provider on 3 holders a third of the time, for as long as repair takes. |
| 18 requests, and the other 2 when one is overdue | Not built. It saves a tenth. At 1% loss a third of lookups need a spare, and `NOT_FOUND` is already near its limit of twice the floor. |
| Several lookups' reads in one datagram | Not built. It would help only this benchmark: among 60,000 servers each gets 3 reads a second from a full gateway. |
| `sendmmsg` for the fan-out | Not built. It saves the entry into the kernel, and a send takes about 15 µs, so delivery and wakeups seem to dominate. |

Three alternating runs of 5 s on an idle machine. `d8cb050` also has cheaper codecs and server reads, and a load generator without `http.Transport`.

| Keyspaces, rate | `77a199e`: p99, failed | `d8cb050`: p99, failed |
|---|---|---|
| both, 6,000/s | 66 to 183 ms, 0 | 8 to 10 ms, 0 |
| both, 8,000/s | 1.1 s to infinite, up to 7.5% | 13 to 24 ms, 0 |
| both, 10,000/s | infinite, 14 to 20% | 28, 79 and 353 ms, 0 |
| one, 10,000/s | 0.9 to 1.6 s, 0 | 12 to 89 ms, 0 |

## The time that HTTP adds

I guessed that garbage collection made the tail. With `GOGC=off` the p99 was 1.2 to 1.6 ms, against 1.0 to 1.2 ms with it, in two runs each on 16 cores. A client without `http.Transport`'s goroutines saves about 0.06 ms at the median. The benchmark now also times a handler that does nothing, through the same client.

That handler takes 0.19 to 0.30 ms at the median and 0.4 to 2.6 ms at p99, depending on the host's load. The API's own handlers add 0.10 to 0.14 ms to the median, so trimming them cannot bring the p99 under 1 ms on a host where the empty one is above it.

## A contended host

The repeat at `d2b0f0b`, with 10 s a rate, met a host that kept the virtual CPUs waiting for 79 to 142 s in each run, against 2 to 26 s before. At 10,000/s, 17 to 25% failed, and 43 to 48% at `77a199e`. At 5,000/s the p99 was 16 to 122 ms, against 0.3 to 2.5 s. The gateway's CPU time per lookup was 1.3 to 1.4 ms against 1.7 to 1.9. These runs do not show whether `d2b0f0b` holds 10,000/s on a quiet host, nor whether `d8cb050` holds it for longer than 5 s.

## The repeated lookup was removed

`d8cb050` let a lookup end after F+1 answers if they had every lease that an absence quorum had listed within the last second (`internal/lookup/recent.go`, still present at `74a291b`). It cut the benchmark's packets from 21.0 to about 17 a lookup, and the figures above for `d8cb050` and `d2b0f0b` include it. Its share of the CPU time and latency was not measured by itself.

The [independent check](promise-check.md#targeted-runs) found that 590 of 8,973 repeated lookups omitted a second provider that was on exactly 3 holders, for up to 1 s after its announce. Promise 1 says that every reader can find such a record, and a default setting may not make an exception to it. So every lookup below its limit asks all replicas again.
