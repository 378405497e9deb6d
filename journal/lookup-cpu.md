# CPU time per lookup, and `scale.json` on 32 cores

Problem: `scale.json` saturated 32 cores and missed 99.9%. Relays and admission had also made a gateway's lookup 19% dearer than at `b332a17`: 1,502 to 1,579 µs against 1,286 to 1,358, even with the first six changes below.

## `scale.json`

Every full run, on a 32-core guest that ran nothing else. "Waited" is the time for which its cores waited for the host.

| Code | Right lookups | Waited, s | Failures |
|---|---|---|---|
| `86e5e0d` with the changes up to `edc42de` | 94.9, 96.8, 94.0% | 34, 17, 18 | throughout, most after the step to prefer-new |
| `c7c8445`: X25519, and also a new limiter and shared background workers | 91.8, 97.6, 96.8% | 876, 4, 7 | in the last two, all but 14 and 23 within 40 s of that step |
| `8305aa7` with `967c79b` | **99.970, 99.994**, 99.760% | 13, 7, 56 | in the last, 397 of 464 within 10 s of the upgrade wave |

So two of three pass. The workers still use 26 to 27 cores, and there is no headroom. On 16 cores the last code was ready after 88 s (one run, stopped there).

### One disk for 18,200 clients

After the step, renewals rose from 600 to 2,200 a second, and in one run only absent lookups failed, as they do when leases lapse. With 1,800 servers and 1,000 clients the step disturbed nothing. Each client saves a new policy with two fsyncs, and in the lab they share the disk of Raft and of every lease. A worker now lets its clients save one at a time, and renewals stayed at 600 a second in all three runs.

I did not observe where the stall was. On a machine with free cores, 3,300 such saves a second took 1 ms each, which nearly made me drop the idea.

## Changes

| Change | Gain by itself |
|---|---|
| A restarted client probes fewer seeds (`08403af`) | 19 key agreements for 31; not timed |
| One key expansion for a request and its reply (`300297f`); fewer allocations in page hashes (`89c4df4`); one runtime timer for a loop (`31e9741`); shaped sockets without allocations (`f7f6114`) | not timed alone |
| More garbage for a busy heap, and some for a worker's clients (`b5569ef`, `e7776f3`) | Background marking fell from 8.8 to 2.9% of two different profiles. `GOGC=250` alone gave 52 s of CPU for 71, in one pair on a loaded machine. The scenario now needs 60 GB, against about 37 projected before. |
| `sendmmsg` for the requests of a callback (`0b85e75`) | gateway on 8 cores: from 1,415 and 1,420 µs to 1,370 and 1,321 |
| Deadlines inside the timer heap (`edc42de`) | from those to 1,349 and 1,302, which is within their spread |
| X25519 with AVX-512 IFMA (`2df3c80`) | 16.6 to 16.9 µs, against 42.9 to 44.0 for CIRCL and the inversion that a client needed before it |
| One thread for a peer's process on a one-core machine (`176769c`) | 10% less user time and 9% less system time on six machines; one pair |
| A busy client keeps the ballast's garbage (`cf7764c`); fewer allocations for timers and packets (`7582939`) | together, from 6% above `b332a17` to equal, in simultaneous runs on a loaded machine |

**X25519.** Among 1,800 servers most reads are first contacts, and key derivation was the largest item of a flat profile, at 9 to 12%. The standard library is slower than CIRCL (89 µs against 54 on a loaded machine). The new ladder keeps its four coordinates in the lanes of one vector, so a step is three multiplications. It takes a projective point, which spares the client an inversion. Tests compare it with the standard library and RFC 7748. Its constant time follows from its structure; it was not measured or audited. **It was removed again**, with its own HMAC: Wayfern takes its cryptography from maintained libraries, and about 6% of a lookup's CPU time (computed from that profile) does not pay for unaudited assembly that handles every server's private key. Figures from `2df3c80` to `df76615` include its gain.

## Against `b332a17`

Gateway at `8305aa7`, in alternate runs on 32 cores:

| | `b332a17` | `8305aa7` |
|---|---|---|
| CPU per lookup at 5,000/s, µs | 1,418, 1,267, 1,375 | 1,390, 1,288, 1,499 |
| failed of 100,000 at 10,000/s | 14,525, 0, 5,176 | 4,516, 196, 15,126 |
| CPU per offered lookup there, µs | 1,075, 1,018, 1,075 | 1,198, 1,042, 1,176 |
| burst of 20,000: failed; p99 of found, s | | none; 3.4, 2.7, 3.3 |

`upkeep.json` at `7582939`, seeds 1 to 3, both versions at once on the halves of an 8-core guest:

| | `b332a17` | `7582939` |
|---|---|---|
| CPU per lookup, ms | 4.03, 4.00, 4.48 | 3.65, 3.65, 3.97 |
| bytes per lookup | 4,631, 5,217, 5,223 | 4,607, 5,179, 5,160 |
| upkeep, B/s per server | 168, 168, 169 | 176, 176, 174 |
| repair and catch-up, B/s | 1.4, 1.2, 1.4 | 73, 50, 17 |
| idle CPU, ms/s | 1.43, 1.36, 1.43 | 1.57, 1.45, 1.61 |

The CPU figures include the lab's link model, which also became cheaper. **Not diagnosed:** with seed 1, 300 servers still sent 689 `GetHistory` in a minute, over 4 minutes after their start and without one `Reconcile` for catch-up. Their 1.3 MB are the whole excess of repair bytes.

## Rejected

| Option | Result |
|---|---|
| Huge pages for the workers' heaps | Page faults fell from 6.2 to 1.3%, and collapsing took 3.8%. Total time over that of key derivation was 11.1, against 10.7 and 12.0 without. |
| One worker with 4 threads, for 4 with 2 | The same CPU time, and 1.4 and 2.5 times the retransmissions |
| 4 workers with 1 thread | The same CPU time, and 2.5 and 2.8 times the retransmissions |
| Skipping most saves of contacts after a start | Not timed; all saves are 2.2% of the profile. It shifted the simulator's random draws, and three tests failed. One was a real leak of multihashes, fixed in `94599f8`. `TestFailingLookupCostsAFewCalmOnes` and `TestBusyServersGetEachEntryAboutOnce` were not diagnosed. |
| One reading of the uptime for each callback | Not built. It would save up to 2.6% of a gateway, and leases depend on that clock. |
| No square root when a server's id is converted | 5 µs, but an invalid id then times out instead of failing at once |

Scaled runs on 8-core guests varied too much to rank small changes: one binary gave 88.7 to 100% at a quarter of the size, and collapsed to 20 to 30% in two variants, before `c7c8445`.
