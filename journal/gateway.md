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

## Gateway capacity (from docs/http-api.md at `64d3a27`)

For every 200 lookups/s or 512 pending lookups a peer adds an event loop with its own UDP sockets and routing table, up to half of its cores and at most 32. The same holds for the Go API. Each loop admits lookups as fast as servers answer them.

```sh
make build && go run ./lab/gateway --records 10000 --rates 10000
```

The gateway, 40 servers and the load generator share one otherwise idle 32-core AMD EPYC virtual machine. The load is open-loop and lasts 10 s: JSON requests that read both keyspaces, half for absent content and half with Zipf popularity. No run had a failure or a wrong answer at 10,000 lookups/s. `5764979` sends 21 packets a lookup, as the current code does. `98568dc` and the commits below asked fewer replicas in a repeated lookup, and sent 17.

| Commit | Found, p50/p99, ms | Absent, p50/p99, ms | CPU per lookup: gateway | Servers |
|---|---|---|---|---|
| `5764979` | 30/588 | 26/549 | 0.97 ms | 1.21 ms |
| `98568dc` | 5.2/42 | 5.1/38 | 0.94 ms | 1.09 ms |
| `98568dc` | 9.5/292 | 9.0/319 | 0.94 ms | 1.10 ms |
| `98568dc` | 78/706 | 68/691 | 0.96 ms | 1.14 ms |

The gateway uses 9.4 to 9.7 cores and has no headroom on this machine. Its tail rose with the CPU time that the host withheld: up to 2%, 6% and 9% in the runs of `98568dc`. In three runs of `d2b0f0b` on a heavily contended host, 17 to 25% of the lookups failed at that rate and none at 5,000/s. In three 5 s runs of `d8cb050`, the p99 was 7 to 10 ms at 6,000/s and 12 to 24 ms at 8,000/s.

To measure a gateway of a running network, start a client on the load generator's host, which announces the records. A gateway on a host of its own has not been measured.

```sh
go run ./lab/gateway --gateway http://192.0.2.10:4180 --provider http://127.0.0.1:4180 --rates 5000,10000
```

### Time that HTTP adds

The benchmark subtracts the handler's own call of the Go API from each request, at 400 lookups/s. The rest includes the client and TCP on loopback. A direct client does its I/O on the caller's goroutine.

| Client, in the same four runs | Added p50, ms | Added p99, ms | p99 of an empty handler, ms |
|---|---|---|---|
| `http.Transport` | 0.50, 0.42, 0.38, 0.36 | 1.65, 0.76, 0.79, 0.66 | 1.28, 0.55, 0.60, 0.49 |
| direct | 0.38, 0.35, 0.40, 0.35 | 0.88, 0.58, 1.11, 0.61 | 0.54, 0.44, 0.87, 0.50 |

Six of the eight p99s are under the target of 1 ms. The median is 0.11 to 0.16 ms above that of an empty handler, and the p99 varies with that handler's. On the contended host the added p99 was 1.6 to 2.3 ms.
