# All replicas at once, and answers from memory

## The problem

A gateway's `NOT_FOUND` took 257 ms at p50 and 432 ms at p99, against a floor of 210 and 330: it asked the nearest replicas first, and the others a round trip later. And each of a lookup's 21 reads went to a worker and to Pebble, although 19 ask only for labels or digests.

## Latency

Simulated: `lookup.json` with 400 servers and only its gateways, once warm, seed 1. Each cell has about 1,800 lookups. Times are p50/p99 in ms.

| Keyspaces, limit | `NOT_FOUND` before | After | Requests when found, before and after |
|---|---|---|---|
| one, 1 | 258/433 | **212/333** | 3.7; 20.8 |
| both, 100 | 260/432 | **212/333** | 21.5; 21.6 |
| both, 1 | 257/432 | 264/432 | 3.6; 3.7 |

The first provider stayed at 41/143 in all of them. The whole `lookup.json`, simulated, has both keyspaces and a limit of 1, and includes the gateways' first 10 s: 272/499 ms.

**Both keyspaces with a limit of 1 miss the target of 250/380.** The farthest gateway waits 100 ms for v2, and then 330 ms for v1. Only a start of v1 within about 45 ms would meet it, and that shows v1 servers the prefix of nearly half of the lookups that v2 answers. With a limit above one page, v1 is read in any case, so there it starts at once.

**Once v2 is complete and v1 is still written** (`lookup-complete.json`), a new reader needs two quorums in series: 424/665 ms on a gateway and 495/840 ms on a client, with 40 requests. It now starts v1 once F+1 covering replicas of v2 lack the record. No confirmed record can be missing on F+1, so v1 sees the prefixes of no more stored records than before. A first version also fetched v1's view after the first miss, which [disclosed prefixes](bug-316-prefetch-sends-a-v1-prefix.md) and is removed. Without it the scenario gives 322/552 ms on a warm gateway and 354/641 ms on a client. With 250 servers, in one run each, a gateway went from 462/662 to 312/522 ms, and a client from 496/838 to 364/717; the prefetch had given that client 329/630. Starting v1 at the first miss would let one faulty replica cause that disclosure.

**A client's p99 of 450 ms is below the floor of its farthest region.** In traces of the 39 slowest of 1,000 absent lookups, about half were from South America, whose nearest member of a region is often 141 ms away, and whose 18th replica 331 ms. The view and the reads take 472 ms in series, unless a near server caches other regions' views and prekeys, which is not built. Most others took exactly two round trips, for handshakes with members whose prekeys a cached view had omitted. Sending all prekeys took that run's p99 from 568 to 535 ms; views now have as many as two padded packets pay for.

With those changes, the whole `lookup.json`, simulated once, gives new clients 283/472 ms for absence, gateways 272/469 and 272/494 ms, and 67 cold clients a p99 of 550 ms to the first provider.

With one keyspace, 400 servers, loss and churn, warm gateways took 211/403 and 212/347 ms in seeds 1 and 2, and 182/372 and 181/303 ms with an absence quorum of 12. So that quorum matches the median of warm `fullrt`, about 185/320 ms on real sockets, and beats its p99 in one seed of two.

Only a reader with over 4 lookups a second asks all at once. Occasional readers are many and know nothing about the present load, and 20 unanswered reads from each would sustain an overload.

## Digests from the index

Asking at once needs hashes before the reader knows whether it will get a page, so absent keys would have cost each server the pages of 8 neighbors.

| Option | Verdict |
|---|---|
| Labels first, hashes in a second round | Kept for a limit of 1, where any page ends the lookup. Otherwise it doubles a found lookup's requests. |
| A cache of page hashes | It would hit in a benchmark of 10,000 records, and rarely among 1.3 million. |
| A hash of fingerprints and lease digests, which the index has | Chosen |

A fingerprint has 64 bits, so a replica could forge a claim with the fingerprint of a true one for 2^64 hashes, and make all honest digests match its invalid page. A reader without a provider therefore accepts an outline only if every claim of the page verifies. At that price a forger can still hide a second provider.

## Fewer requests from occasional readers

Simulated: 200 servers and 1,000 clients on 12 saturated machines, in `serve-both` with an upgrade wave, one run each. The steps build on each other.

| Step | New reader's requests, absent | View queries | Failed lookups |
|---|---|---|---|
| before | 27.5 | 8,026 | 3.0% |
| v2 is read in full only after a stall; no repeated read for filters or gaps while replies are late | 23.2 | 5,109 | 0.8% |
| v2 is not read at all while v1 answers | 21.4 | 4,891 | 0.5% |

18 reads and 2 hedges were not tried again, since they [lost 10% of the goodput](queue-delay.md#each-change-alone).

## CPU time

`lab/gateway --records 10000 --overhead-rate 0 --burst 0 --duration 6s --rates 1000,3000,6000` on 8 cores of an idle AMD EPYC, in three alternating runs. The later commit also has the index and reads in the first packet. No answer was wrong.

| | `9970e67` | `428a5ba` |
|---|---|---|
| gateway at 1,000/s, µs a lookup | 1,584, 1,353, 1,402 | 1,437, 1,381, 1,182 |
| servers at 1,000/s, µs a lookup | 2,905, 2,508, 2,651 | 2,041, 1,985, 1,604 |
| failed of 18,000 at 3,000/s | 7,667, 4,844, 1,307 | none, but p99 is 2.1 to 2.8 s, so that rate is above the capacity |
| failed of 36,000 at 6,000/s | 25,081, 24,207, 15,679 | 17,606, 17,836, 16,089 |

**The targets of 600 and 850 µs are missed.** In a profile on 3 cores at 400 lookups/s, with 40 server processes:

| Servers, of 2,365 µs a lookup | µs | Gateway, of 1,200 µs | µs |
|---|---|---|---|
| sending | 350 | sending | 300 |
| the scheduler and its polls; the monitor thread | 330; 90 | the scheduler and wake-ups | 190 |
| receiving, decryption, the call cache and decoding | 520 | receiving and decoding | 170 |
| 20 answers from memory | 245 | handling replies | 170 |
| the one read of pages | 200 | building calls | 140 |
| allocation, spread over the rows above | 210 | HTTP | 160 |

The store is no longer the cost. A server gets a read every 5 ms and shares its core, so probably each one runs with cold caches: decoding a query takes 5 µs, and a seek in the index 3 µs.

| Tried | Result |
|---|---|
| No check of deadlines for digests from memory | 89 µs less in that profile. Kept, since a digest serves nothing. |
| The caller's goroutine starts the lookup, and a client reads its uptime once for each callback | 1,290 and 1,485 µs against 1,388 and 1,383, in alternating runs at 300/s. No measurable gain, so not kept. |

Not built: one pooled state and one timer for a lookup's calls, and loops that share sessions and views. For the latter, choosing the loop by the key's region instead of its hash would avoid the duplicates without a lock.
