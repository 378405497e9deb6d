# Transport: datagrams, with QUIC for large payloads

## Problem

A lookup is a chain of small calls, mostly to peers that it has never contacted, so first-contact latency adds up in the p99, and handshakes add up in its CPU time. A simulation keeps 300 peers with 300 sessions each in one process, so a session must be small and own no goroutine. Repair moves up to 4 MiB, which needs congestion control.

Figures with three values or a range are alternating runs on an idle 32-core EPYC VM. Those marked "busy" are from a shared one with a load average above 50, where everything takes up to twice as long.

## Datagrams against QUIC alone

Commit `34fac96` has both: `WAYFERN_QUIC_READS=1` sends every anonymous call on a QUIC stream, with up to 256 connections in each direction that stay open for 5 minutes. `e392c95` removes it. The scenario is `lookup.json` cut to 300 servers, 100 clients and 10 providers, with 1,000 lookups in 10 s. Totals include about 65 s of warm-up.

| | QUIC alone | Datagrams |
|---|---|---|
| First provider, new readers, p50 / p99 ms | 56/440, 55/581, 54/427 | 34/144, 34/143, 35/144 |
| Not found, p50 / p99 ms | 747/1,508, 742/1,338, 726/1,388 | 287/441, 287/542, 287/473 |
| CPU seconds | 431, 361, 343 | 129, 126, 121 |
| MB sent | 673, 557, 558 | 75, 76, 76 |
| Resident GB | 9.6, 9.1, 9.1 | 2.2, 2.2, 2.2 |

One call alone (`BenchmarkSmallCall`, `BenchmarkContactMemory`):

| | QUIC alone | Datagrams |
|---|---|---|
| First contact at 50 ms RTT | 104–105 ms | 51–52 ms |
| First contact, both ends on one core | 1,164–1,240 µs | 192–220 µs |
| First contact, bytes / packets | 6,046 / 10 | 2,798 / 3 |
| Warm, both ends on one core | 122–132 µs | 41–43 µs |
| Warm, bytes / packets | 2,270 / 6 | 2,225 / 3 |
| Memory of both ends | 91–93 kB | 7–8 kB |

Datagrams stay. The comparison is somewhat unfair to QUIC: it has no session resumption, the lookup's hedging was tuned for one round trip, and a busy server asks for a Retry. Resumption would not help a true first contact. The single-call baseline remains in `benchmark_test.go`.

## The handshake

The first version used `crypto/hpke`, with a key pair for each session: three X25519 operations per first contact, and a signature for each session instance.

| Change | Gain by itself (busy) |
|---|---|
| circl's X25519 for the standard library's | 52 µs against 80 µs; a key pair 33 µs against 81 µs |
| One ephemeral key for 10 s | the key pair, for all but one of a lookup's contacts |
| One HKDF call for HPKE's key schedule | not timed alone; a first contact went from 299 to 108 allocations |
| The proof signs the ephemeral key, not the server and token | one signature per 10 s instead of one per server |
| Writes of records in the first flight | 51 ms against 102 ms at 50 ms RTT |

Together, from `0492ee1` to `e392c95`, a server's first contact went from 123–136 µs to 86–103 µs, and both ends from 264–403 µs to 192–220 µs. That benchmark makes a new ephemeral key each time.

A second session with one server under one ephemeral key would repeat nonces, so the client then starts a new key. While I moved excess key agreements to workers, a response sealed with the all-zero key would have been accepted by a call that still waited for its key; `TestResponseBeforeKeyAgreementIsIgnored` covers it.

Not built:

- circl's Ed25519 verified in 91 µs against 96 µs (busy), which is no gain.
- Static-static authentication would replace a verification by an X25519 operation, saving about 25 µs once per session, but a stolen server key could then pose as any caller.
- Resumption tickets help only a client that returns after the server has evicted it and before its own 30 min have passed. At 20 first contacts a second, a server's table already lasts 27 min.

**Wrong guess: the handshake dominates a lookup's CPU time.** In a profile of 400 servers under 100 lookups/s after these changes, key agreement was 4%, and all handling of first contacts under 10%. Go's scheduler and its monitor thread were 41%, most of it context switches. A server that sleeps between requests pays about 170 µs for an answer that costs a saturated one under 20 µs.

## Wake-ups and system calls

| Change | Gain by itself |
|---|---|
| Socket calls bypass the scheduler, so they do not wake its monitor thread | idle answers 250–355 µs to 208–214 µs (busy, two runs). The monitor thread was 28% of a lab worker during warm-up, and 17% afterwards under lookups. |
| Uptime from the vDSO | the system call was 9% of a gateway's profile |
| Workers start one at a time, and the monitor thread is woken at most every 100 ms | saturated answers 26 µs to 22 µs (busy, two runs), but nothing on the idle machine: 16.4–18.8 µs against 16.5–18.7 µs |
| The reader runs key agreements and the loop itself, within a quarter of its time | not timed alone. A first contact has 1 hand-off on the server instead of 4. |
| Consecutive QUIC packets share a write | 55–59 MB/s to 75–78 MB/s (busy, two runs) |

Altogether a saturated server's warm answer went from 28–29 µs at `0492ee1` to 17–19 µs at `cd2532a`. The goal was 10 µs, which would leave 8 µs for the store.

QUIC's throughput has mixed results. On the idle machine, one 4 MiB reply on a new connection moved at 54–73 MB/s at `0492ee1`, 33–50 MB/s at `e392c95` and 38–49 MB/s at `cd2532a`. On 12 reserved cores of the busy machine the order is reversed: 41–52 MB/s before and 67–75 MB/s now, and over 20 replies 78–81 against 108–141 MB/s. I did not find the cause. Ordinary system calls were slower there (99–122 MB/s).

In a saturated server about 40% of the time is `sendmsg`, which on loopback includes the receiver's side. The system call's own entry is about 5%, so I left `sendmmsg`. Running a read's disk work on the reader would remove the last hand-off, but a stalled disk would then stop the socket.

## Bytes

Headers went from 81 B to about 43 B for a request in an established session, and from 54 B to about 36 B for a response. Counters replaced the random nonces, and the ephemeral key is sent only when the server may lack the session. The price is one retransmission timeout when a server restarts within 5 min of the last response.

A page of 512 records is about 60 kB, so every server of a bulk announce used to cost a QUIC connection. With 64 fragments and segmentation offload, such a request takes 833–1,109 µs against 3,021–3,765 µs on first contact, and 306–443 µs against 819–977 µs when warm. A window shared by all calls would collapse under 1% random loss, so each call has only its own limit of 32 packets a round trip.

## Other decisions

These are reasoned, not measured.

- **QUIC moves payloads; it does not carry calls.** The first plan sent a large call on its own stream. That needs a second implementation of at-most-once, caller authentication and restart detection. A client that waits for a slow handler sends nothing that triggers a stateless reset, and quic-go ignores packets of 42 B or less, such as a keep-alive. With tickets, any transfer can be retried safely, and a boot id replaces stale connections. The cost is one round trip per large request.
- **No TLS client certificate.** It would identify an anonymous reader whose reply happens to be large. The ticket already ties the stream to the call.
- **No "unknown session" reset**, which could not be authenticated. A retransmission carries the ephemeral key instead.
- **Sessions hold keys, not ciphers**, until their 128th use. An expanded AES-GCM key takes 1.3 kB and 0.5 µs (busy).
- **A bitmap instead of a replay window.** A slow call can be thousands of sequence numbers behind. Rotating after 16,384 calls bounds the bitmap to 2 KiB.
- **Own demultiplexer.** In quic-go v0.66.0, `ReadNonQUICPacket` has a queue of 32 and drops the rest (read in its source). Reading the socket ourselves also lets quic-go start lazily. It loses path MTU discovery.

## Wrong guess: the burst is bound by the handshake worker

In the first version, 10,000 simultaneous authenticated first contacts took 3.52, 3.38 and 3.43 s with one handshake worker (busy). Eight queues gave 3.21, 2.79 and 2.87 s: far from 8 times faster. The server's socket dropped 4,300 to 9,700 of about 32,000 packets, and a call that loses three in a row waits 2.45 s in backoff. On the idle machine that version takes 1.0–1.1 s, and `e392c95` takes 1.2–1.3 s. The benchmark starts its calls from one goroutine, which now makes their key pairs; I did not confirm that this is the cause.

## Retransmissions under overload

On 2,000 servers across 12 machines, 8,000 lookups a second instead of 4,000 raised the traffic from 21 to 239 MB/s, and it took 30 s to fall again. On one machine, timeouts were 26 to 41% of the CPU of an overloaded network. With a round trip of 2 ms the first timeout is 23 ms, so a reply that takes a second has been asked for six times. A session's own estimate cannot help, since most sessions are first contacts.

A budget of retransmissions, as in gRPC, was my first idea. A dead server would use it up, and recovery from ordinary loss would then be slow. The client instead keeps the mean time by which responses came after their timeouts, which loss and dead servers do not raise. `many-machines.md` has the next overload run; the change was not measured alone.

## Retransmission (from docs/transport.md at `be4638e`)

Each side sends at most 32 packets of a call per round trip. The last packet of a client's flight is a **poll**, which the server answers with the call's state or the missing reply fragments. Only the client has a timer.

| Event | The client waits | Then it sends |
|---|---|---|
| No response | the smoothed RTT plus the larger of 4 deviations and a margin, doubling up to 2 s; for an anonymous call, quadrupling from the third | a request of 1 or 2 fragments again, or else a poll |
| A gap in either side's flight | an eighth of the RTT, and at least 15 ms | the missing fragments, or a poll for them |

The margin is 20 ms, or 50 ms for an authenticated call. Without a sample, the timeout is 5/4 of `ExpectedRoundTrip` plus the margin, or else 350 ms. Samples of anonymous calls include the server's queueing, so polls back off under overload. Every timeout also grows by twice the mean time by which recent responses from all servers were later than their timeouts, so first contacts back off too.

Retransmissions have a budget. Calls share no congestion window, so callers bound their concurrency.

## Performance (from docs/transport.md at `be4638e`)

Ranges cover three runs at commit `cd2532a`, on loopback in an otherwise idle virtual machine with 32 AMD EPYC cores, Go 1.26.

A call has a 100 B request and a 2,000 B reply. Time on one core includes client, server and the test's payloads. A first contact includes a new ephemeral key. "QUIC only" is one stream per call.

```
go test ./internal/transport -run '^$' -bench 'SmallCall|Page' -cpu 1 -benchtime 0.4s
```

| Call | Time on one core | Latency at 50 ms RTT | Packets | UDP payload bytes |
|---|---|---|---|---|
| First contact, anonymous | 180–234 µs | 51–52 ms | 3 | 2,798 |
| First contact, replayable | 300–334 µs | 51–52 ms | 3 | 2,894 |
| First contact, authenticated | 330–345 µs | 102–103 ms | 5 | 2,432 |
| First contact, QUIC only | 1,024–1,332 µs | 105–106 ms | 10 | 6,047 |
| Warm | 41–54 µs | | 3 | 2,225 |
| Warm, QUIC only | 111–166 µs | | 6 | 2,269 |
| A request of 60,000 B, first contact; warm | 814–1,039 µs; 291–435 µs | | | |

The next figures are for a server process whose handler does nothing but return 1,000 B, or in the overload rows spends 200 µs on a read and 10 ms on a write.

```
go test ./internal/eventloop -run '^$' -bench ServerCPU
go test ./internal/eventloop -run '^$' -bench Overload -benchtime 1x
go test ./internal/transport -run '^$' -bench 'LargeReply|FirstContactBurst|ContactMemory' -benchtime 1x
```

| Benchmark | Result |
|---|---|
| Server CPU time per answer, one saturated thread: warm; first contact | 17–19 µs; 80–92 µs |
| The same with 8 threads that sleep between requests | 145–181 µs; 217–307 µs |
| One thread, 10 times its capacity in reads: goodput; p50 and p99 of reconciliation beside them | 29–43%; 28–178 ms, and 103 ms to over 1 s |
| The same in writes: goodput; p50 and p99 of reads beside them | 96–97%; 14 ms and 43–44 ms |
| Slowest read in the second after either overload | 2.4 ms |
| One 4 MiB reply, on a new connection | 38–49 MB/s |
| 10,000 simultaneous authenticated first contacts, clients in the server's process | all complete in 1.3–1.4 s |
| Memory of both ends after one call, cached reply included: datagrams; QUIC only | 7–9 kB; 96–100 kB |

### Broken links

```
bin/wayfern-lab run --simulate lab/scenarios/cut-links-wide.json
```

One simulated run of commit `61bd2db` for each `share`, with 1,500 servers in six regions, 30% churn an hour and about 10,700 lookups. Every lookup was definite and every announce `STORED`.

| Pairs cut | Not found, p50; p99 | Packets |
|---|---|---|
| none | 257 ms; 455 ms | 2.00 million |
| 5% | 261 ms; 663 ms | 2.20 million |
| 15% | 297 ms; 851 ms | 2.66 million |

### Answers of a full server

```
bin/wayfern-lab compare lab/scenarios/capacity.json --processes 6
```

One thread of a server with 1.33 million copies of 35 providers, in three runs at commit `53e0291`. The rates started at 9,000 reads/s, and another scenario ran on 10 of the 32 cores.

| Read | Answers per CPU second |
|---|---|
| The pages of a prefix of 10 keys | 12,400–13,700 |
| One plain key | 24,700–28,900 |

Of a prefix answer, the system call that sends it takes 23%, Pebble 27%, and finding, encoding and sealing the pages 19%. The leases of many small providers add about 60 µs.
