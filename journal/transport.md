# Transport: HPKE datagrams, with QUIC for large payloads

## Problem

A lookup is a chain of small calls, mostly to peers that it has never contacted, so first-contact latency adds up in the p99. A simulation keeps 300 peers with 300 sessions each in one process, so a session must be small and own no goroutine. Repair moves up to 4 MiB, which needs congestion control.

## Datagrams against QUIC alone

`BenchmarkSmallCall`: 100 B request, 2,000 B reply, loopback, three alternating runs, shared 32-core EPYC VM. Time is for both ends on one core.

| | Datagram, anonymous | Datagram, authenticated | QUIC stream |
|---|---|---|---|
| First contact, time | 423, 421, 353 µs | 646, 578, 578 µs | 1,384, 1,446, 1,275 µs |
| First contact at 50 ms RTT | 51 ms | 103 ms | 104 ms |
| First contact, bytes / packets | 2,839 / 3 | 2,524 / 5 | 6,046 / 10 |
| Warm, time | 62, 64, 56 µs | 60, 66, 56 µs | 146, 132, 121 µs |
| Warm, bytes / packets | 2,293 / 3 | 2,293 / 3 | 2,270 / 6 |

Datagrams save a round trip for reads, about 70% of the first-contact time and half of the warm time. They save no warm payload bytes, and allocate more when warm (23 kB against 17 kB, including the test's payloads). The QUIC baseline has no client certificate and no resumption, and runs through our demultiplexer without GSO. It stays in `benchmark_test.go`.

## Decisions

Only the comparison above and the burst below were measured both ways. The rest are reasoned.

- **QUIC moves payloads; it does not carry calls.** The first plan sent a large call on its own stream. That needs a second implementation of at-most-once, caller authentication and restart detection. A client that waits for a slow handler sends nothing that triggers a stateless reset, and quic-go ignores packets of 42 B or less, such as a keep-alive. With tickets, any transfer can be retried safely, and a boot id replaces stale connections. The cost is one round trip per large request.
- **No TLS client certificate.** It would identify an anonymous reader whose reply happens to be large. The ticket already ties the stream to the call.
- **The encapsulated key is in every request.** 32 B per packet removes the "unknown session" reset, which could not have been authenticated.
- **Random nonces.** A counter repeats when a server derives the same keys again. The cost is 12 B per packet.
- **Sessions hold keys, not ciphers.** An expanded AES-GCM key is about 0.8 kB, and a session pair needs four. A pair now takes 865 B, or 78 MB for a mesh of 300 peers. Key expansion was 4% of the CPU profile of the burst benchmark.
- **A bitmap instead of a replay window.** A slow call can be thousands of sequence numbers behind. Rotating after 16,384 calls bounds the bitmap to 2 KiB.
- **Own demultiplexer.** In quic-go v0.66.0, `ReadNonQUICPacket` has a queue of 32 and drops the rest (read in its source), which is two fragmented replies. Reading the socket ourselves also lets quic-go start lazily. It loses GSO, batched reads and path MTU discovery: a 4 MiB reply moves at 66–80 MB/s.

## Wrong guess: the burst is bound by the handshake worker

10,000 simultaneous authenticated first contacts took 3.52, 3.38 and 3.43 s with one handshake worker. Eight queues, selected by session id, gave 3.21, 2.79 and 2.87 s, and 3.40, 3.02 and 3.01 s under the profiler: far from 8 times faster. The server's socket dropped 4,300 to 9,700 of about 32,000 packets (`rmem_max` was 4 MiB), and a call that loses three in a row waits 2.45 s in backoff. The probable cause is that the 400 client workers of the benchmark share a scheduler with the server's one reader. Clients in other processes are not measured yet.

The eight queues stay, because the profile shows about 0.4 ms of handshake work per contact under this load, which alone would take one worker 4 s.

## Not tried

`recvmmsg`, `sendmmsg` and GSO; pooled packet buffers; a cache of expanded keys for busy sessions.
