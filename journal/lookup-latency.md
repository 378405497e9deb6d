# Lookups near the floor

## Problem

At 1,000 servers the first provider's p99 was 243 ms against a floor of 85 to 140, and `NOT_FOUND` took 800 ms against 320. A lookup sent 8 or 36 requests. The simulator gave the same latencies as real sockets, so the time was round trips and timers:

- The walk asked the 3 closest contacts by XOR, whatever their round trips.
- A new reader waited for an absence quorum in v2, which proves nothing while v2 is incomplete, or for a hedge delay, before it asked v1.
- Every reply had 20 contacts, and often a 1.7 kB view. Every replica sent the pages of all 8 keys under the prefix.

## Method

`lookup.json` in the simulator, about 1,000 client lookups of each kind per run. Bytes are the queries and replies of lookups, plus 50 B each, without padding or handshakes. The simulator is deterministic, but a p99 rests on 10 lookups, and that of `NOT_FOUND` moves by about 50 ms with any change.

| Seeds 1, 2, 3 | First provider p99 | `NOT_FOUND` p99 | Requests, found and absent | Bytes |
|---|---|---|---|---|
| before (`f0e8bac`) | 241, 241, 242 | 774, 782, 778 | 8.3 to 8.6, 35 to 36 | about 16,000, by difference from idle |
| first version (`8f0f98e`) | 143, 188, 142 | 474, 538, 519 | 2.7, 23.5 | 5,000 to 5,200 |
| `41e28da` | 141, 143, 142 | 443, 521, 539 | 2.9 to 3.3, 24 to 25 | 4,400 to 4,500 |
| floor | 85, 140, 140 | 330, 300, 330 | | |

## What each part gains

Each row changes one thing in `41e28da`. Seed 2, times in ms.

| Variant | First provider p50 / p90 / p99 | `NOT_FOUND` p50 / p99 | Requests when found | Bytes |
|---|---|---|---|---|
| as committed | 36 / 62 / 143 | 284 / 521 | 3.3 | 4,448 |
| no hints | 37 / 137 / 211 | 295 / 572 | 6.0 | 5,046 |
| no referrals in clients' tables | 63 / 103 / 189 | 305 / 522 | 6.3 | 5,410 |
| 1 request in a race | 37 / 80 / 153 | 284 / 502 | 2.4 | 3,764 |
| 3 requests in a race | 36 / 52 / 142 | 283 / 493 | 4.5 | 5,109 |
| all replicas as soon as there is a view | 36 / 62 / 142 | 279 / 522 | 7.1 | 4,862 |
| pages instead of digests | 36 / 63 / 142 | 283 / 523 | 3.3 | 5,060 |
| every request asks for the view | 36 / 62 / 143 | 278 / 493 | 3.4 | 5,805 |
| no early fetch of the v1 view | 36 / 62 / 142 | 284 / 585 | 2.5 | 4,332 |
| v1 and v2 read at once | 36 / 52 / 141 | 254 / 461 | 4.9 | 5,217 |

- Reading the nearest replicas first delays `NOT_FOUND` by 5 ms at the median. I had expected a whole near round trip, but most lookups have to fetch the view first anyway.
- Reading both keyspaces at once is 30 ms faster for `NOT_FOUND`. It loses because it shows v1 servers, which know the multihashes, the prefix of every lookup.
- This scenario has 600 records, so digests gain little in it. At 8 keys a prefix a reply is 170 B instead of 2,300 to 2,500 (`BenchmarkAnswer`).
- The variants differ from the commit by one line each, and were not committed.

## Choices

**Hints, not network coordinates.** Coordinates need steady traffic to converge, and go stale in tables that are rarely probed, which conflicts with the upkeep target. A hint is a measurement, and is useful from a client's first near reply. I did not build coordinates, because hints already reach the floor. Their limit is a reader that knows no near server.

**Referrals.** Probing 256 contacts in two keyspaces costs a client about 400 key agreements per session. Referrals fill the same table with 8 to 24 queries a keyspace. Three of 4 slots at most keeps a lying source from taking a bucket.

**A digest hashes the page.** A label alone would make every holder of a found key send its page in a second round trip. The hash has 12 bytes: with 4, a faulty replica could forge a page that collides with the true one, and turn every honest digest into an absence.

**A found lookup below its limit still asks all 20 replicas of one keyspace.** F+1 would include every confirmed record, but could miss a second provider that is on 3 holders.

**Hot keys.** Sharing a running lookup would give a `NOT_FOUND` that is older than the call, so calls share the next one. That does little for 400 readers at 50 calls a second each: `flash-crowd.json` still cost 884 B a call. Hence the cache of results that reach the limit. With it (`ba5f3ac`, one run on 12 cores) a call cost 102 B, and other keys' p99 was 141 ms against 143 when calm; without it (`f249743`) the cores were saturated and that p99 was 748 ms.

## Mistakes

- The first digests let a quorum end the lookup while one holder's page was still being fetched. `TestRecordOnAHolderOutsideTheReplicaSet` got `NOT_FOUND`. A pending fetch now blocks the proof.
- The view rode on the best candidate's read. That reply has 3 packets, so the request that mattered most was the one most often lost. It has its own request now.
- The number of servers was the median of 9 replies. Clients that had joined a small network took every contact for a replica. It is the median of 3 now.
- A renewed record could be missed: an answer from before a renewal counted after the old lease had expired. The rule that answers must be younger than the last expiry applied only without a complete keyspace. I found this by reading, and it applies always now.

## Real sockets

`lookup.json` with only its client stream, seed 1, on 12 cores of a busy 32-core VM, one run each.

| Change | First provider p99 | `NOT_FOUND` p99 |
|---|---|---|
| `8f0f98e`, whole scenario | 241 | 652 |
| `41e28da` | 224 | 557 |
| a client starts over when the network has doubled, and seeds until it knows a near server | 183 | 590 |
| hints and other calls lower an inflated round trip; a refusal is no timeout; unknown servers are overdue sooner (`5e421ec`) | 144 | 526 |

Traces of the slow lookups showed clients with no near contact, and the same few servers in all of them: real clients had built their tables while the network was tiny. That the burst of joins also inflates first samples is a guess, which the last row supports but does not separate from its other changes.

At `ba5f3ac`, seeds 2 and 3 gave 190 and 145 ms, and 540 and 543 ms for `NOT_FOUND`. I did not trace seed 2. In the simulator the lookups near 190 ms were South American readers that needed a local hop before a North American replica; they are close to 1% of all, so the p99 falls on either side of that step.

## Larger networks

Simulated, seed 1, at `33b5674`. These scenarios set `probe_interval` to 5 minutes, so servers still have the tables that they built when they joined.

| Scenario | First provider p50 / p99 | Floor | Hops, mean / max | `NOT_FOUND` p50 / p99 | Floor | Bytes |
|---|---|---|---|---|---|---|
| `lookup-20000.json` | 64 / 190 | 35 / 140 | 1.87 / 4 | 324 / 569 | 210 / 330 | 5,960 |
| `lookup-60000.json` | 73 / 215 | 35 / 140 | 2.14 / 5 | 334 / 616 | 210 / 330 | 6,357 |
| `lookup-60000-sparse.json` | 63 / 246 | 35 / 140 | 1.80 / 5 | 304 / 659 | 210 / 330 | 6,564 |

## Upkeep

Members no longer walk to their own position, since views name their neighbours. One probe per interval serves all tables, a full bucket of near contacts sends no query, and refreshes triple instead of doubling.

One simulated hour of 300 servers and 60 clients with production timers and 30% churn: routing queries and replies were 29 to 51 B/s per server in each 5 minutes after the first 10, joins included. While members still walked once per `refresh_interval` it was 30 to 75. All traffic was about 370 B/s, so the rest is leases, heartbeats, Raft and repair after churn.

`simulated-faults.json` sent 1.94 million queries instead of 3.2 million, lookups included.

## Answering

`BenchmarkAnswer`, three alternating runs on a busy machine, in µs for 8 keys. Reusing buffers, and ChaCha20-Poly1305 in place of AES-GCM with a key schedule per page, went in together.

| | Before | After |
|---|---|---|
| v1 pages | 85, 40, 42 | 34, 38, 25 |
| v2 pages | 89, 77, 72 | 52, 49, 37 |
| v2 digests | 51, 46, 53 | 21, 19, 19 |

## The tail on real sockets

Real runs had a p99 of 155 to 193 ms where the simulator had 142. In traces of the 23 lookups above 150 ms in one run of seed 2, on a busy machine, a recurring case was two requests to servers without an estimate. They were taken for 60 to 100 ms, the mean of all samples, and were 180 to 225 ms away. That mean is low because most samples come from servers chosen for being near. The two filled the race and kept a near hop out.

| Change | Measured on | Before | After |
|---|---|---|---|
| An unknown server is estimated from other unknown ones (`0853db9`) | simulator, 1,000 servers, seed 2 | 143 ms | 143 ms; its clients seldom meet one |
| One more request in a race above 120 ms (`a7f558c`) | simulator, 20,000 servers at 5%, 5,321 lookups | 234 ms, 9.2 requests | 212 ms, 10.0 requests |
| Both, with the page changes below (`d8cb050`) | real sockets, `lookup.json` with only its client stream, at 100 lookups/s, seeds 2 and 3, 16 cores | 189 and 186 ms in the whole scenario, at 50 lookups/s | 144 and 143 ms |

The last row also has twice the lookups per client, which warms their tables, so it overstates the gain.

**Old readers at 5% upgraded.** Their p99 stays at 1.6 times that of new readers of new content: 224 to 235 against 142 ms at 20,000 servers. The cause is the size of the keyspace, 1.95 hops among 20,000 servers against 1.17 among 1,000. A new reader of an old provider's content walks v1 too, and takes 195 to 258 ms. The slow lookups are South American readers: one or two local hops of 46 ms, then 140 ms to the nearest replica. Only a larger table than 256 entries would remove a hop.

At `326731a`, `lookup-60000-sparse.json` gave 63/216 ms over all readers, against 63/246 before. New readers of new content had a p99 of 154 ms and old readers 330 ms, the third slowest of 233 lookups. With 400 clients, 60% of them old, and 5,525 lookups of stored content, the two were 188 and 285 ms, a ratio of 1.52. In traces above 285 ms, a local hop often named no closer local server, and a distant non-replica cost another 140 ms. Servers in this scenario keep the tables of their join, which probably contributes. I changed nothing more.

## Pages in dense stores

A page read returns about 8 keys' pages, 2 kB, and a read of digests about 120 B. In the simulator, with 300 servers, 10,000 records and 200 lookups/s, two changes together (`d025f5d`) cut a lookup from 7.2 to 5.9 kB. The first provider's p99 went from 141 to 142 ms, and the median of `NOT_FOUND` from 253 to 254 ms.

- The second page read waits until the first is overdue, if both are near. A lost packet then costs up to 120 ms instead of nothing. That is below the p99 of a worldwide network, but would raise the p99 of a lossy regional one.
- After a miss in v2, v1 is asked only for digests. A record that only v1 has then costs one more near round trip, and a page from each near holder. So a reader that has needed v1 asks for a page in its next 64 lookups.

## Refreshes of young servers

Routing bytes per server and second, in the simulator with 1,000 servers, by time since the first join. Each column adds one change.

| Seconds | Before | An old server does not walk v2 at each refresh | Full buckets that gained nothing are skipped (`53e0291`) |
|---|---|---|---|
| 30 to 60 | 230 | 230 | 153 |
| 90 to 120 | 344 | 191 | 107 |
| 120 to 150 | 86 | 87 | 33 |
| 180 to 210 | 138 | 38 | 26 |

The first provider's p99 stayed at 142 ms. At 20,000 servers and 5% it went from 212 to 218 ms, and the mean hops from 1.71 to 1.73. The report's own idle figure could not show the gain: it gave 168, 195 and 444 B/s for the three, probably because repair falls into its short windows.

## Reads (from docs/routing.md at `be4638e`)

protocol.md has the rules for the outcome. The order of requests is:

| When | Requests |
|---|---|
| At once | Pages from the 2 nearest replicas of a cached view, or from the approach. The second waits until the first is overdue if both then take at most 120 ms. Up to 4 replicas of unknown round trip are added while no near one is known. One separate request fetches the view. |
| After 50 ms in prefer-new | The view of the v1 region, which reveals only the region |
| After a replica's reply that does not end the lookup, or 100 ms | Digests from all other replicas of the keyspace that can prove absence. In prefer-new the first v1 read is sent only now. It asks for a page unless a v2 replica has answered with authority, the v1 replicas are near, and none of the last 64 lookups was found only in v1. |
| After 2 hedge delays | All replicas of the other keyspace |
| After 4 hedge delays and 750 ms, if at most half of the replicas have replied | An exact walk, which reaches holders that are not members |

Overload postpones and bounds these requests.

A **digest** is 6 bytes for each key under the prefix: a label, which is the end of its position, and a hash of its page. The hash has a random salt for each request, so no other server can forge a page that matches it. The reader fetches the page if its label is there with a hash that it has not seen, and proves nothing until that request has ended. Once a replica has reported the key absent and no server has sent a page, the reader asks for the labels alone, for which a server reads no leases.

Calls for one key, with the same timeout and limit, share lookups. A call within an eighth of a hedge delay after a lookup has started waits for the next one, so no `NOT_FOUND` is older than its call. A prompt result that reaches the limit ends the waiting calls too.

A lookup below its limit asks all 20 replicas, because a further provider may be on only 3.

A key is **hot** after 3 lookups in quick succession have reached their limit. Its providers then answer further calls for a third of `renew_interval` (1 s), while they are unexpired and the policy is unchanged. No other outcome is cached, nor a list that is shorter than the limit. A reader also keeps the outcomes of 16,384 signature checks.

`wayfern find --trace` lists every request of a lookup.
