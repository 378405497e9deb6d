# The cost of a server's answers, upkeep and memory

## Problem

At `77a199e`, beside go-libp2p-kad-dht: 2.6 times its warm answers per core against a target of 10; 7.3 times fewer bytes and 7.6 times less CPU per lookup in dense stores against 10; idle upkeep about equal against 2; and an idle server of 30 to 33 MB against 30.

"Idle" figures are three alternating runs of `77a199e` and `53e0291` on an idle 32-core EPYC VM, with `capacity.json` on 22 cores and `upkeep.json` on the other 10 at once. Both were shortened: the first starts at 9,000 reads/s, and the second has a `heartbeat_interval` of 5 s and windows of 20 s. The second commit also has the changes to readers and renewals of the same hour. "Busy" figures are single runs on a shared machine with a load average near 60, and vary by a fifth.

| Idle | Before | After |
|---|---|---|
| Warm prefix answers per CPU second | 12,180, 11,430, 11,290 | 13,630, 12,420, 13,660 |
| Answers for a plain key | | 28,890, 24,680, 28,150 |
| Added per lookup, B | 8,000, 8,121, 8,038 | 4,801, 4,841, 4,734 |
| Added per lookup, ms | 4.77, 4.94, 4.44 | 4.77, 4.23, 4.19 |
| Upkeep under load, B/s per server | 245, 248, 244 | 164, 161, 164 |
| Idle CPU, ms/s per server | 1.17, 1.39, 1.27 | 0.96, 1.13, 1.05 |

## Warm answers: the target is below the floor

kad-dht answers 5,200 (busy) to 6,560 reads per CPU second, so the target is 15 to 19 µs. The stage uses plain sockets, and the lab's wrappers of the handler are under 1% of the profile. A saturated thread, at 60 µs an answer (busy, 533 samples):

| Part | µs |
|---|---|
| `sendmsg` of 2 or 3 packets, which on loopback delivers them and wakes the reader | 14 |
| Pebble: a seek and 1.4 blocks that are not cached; `pread` is 3.7 of it | 16 |
| Leases and records of 10 keys | 4 |
| Encoding their pages, and sealing half of them | 7.5 |
| Receiving, decrypting and admitting the request | 6.5 |
| Handler; encoding and encrypting the reply | 6 |
| Garbage collection and scheduling | 6 |

The two system calls alone take the whole budget. I had assumed 7 to 10 µs for the datagrams, which is the figure for one small reply. A store without any overhead would save 12 µs and give a ratio of 4. A read of one plain key, which is what kad-dht answers, costs half as much as a prefix: the other half is the price of private reads. The stage `plain_key` now measures it.

| Change | Gain by itself |
|---|---|
| `codec.Encode` reuses a buffer and allocates once, codecs are pooled, and a page key is hashed on the stack (`d263fd4`) | `wire.Encode` from 7.4% to 4.5% of the profile, allocation from 15% to 7 to 9% |
| Pooled page buffers (`2208c3e`) | not timed alone |
| A new goroutine grows its stack once, while it is shallow (`b8715e5`) | stack copies from 6.4% of an idle network's profile to under 2% |
| Labels without hashes (`61d0b30`) | 12 µs against 76 µs for a prefix in a store with 50,000 small providers (busy, three runs) |

The last one is the largest gain in production, and `capacity.json` does not show it: its 35 providers' leases are all cached, and it reads pages. About 20 of the 22 reads of an absent key ask for labels. A read of pages or hashes in such a store still costs 60 µs more than in `capacity.json`, for the seeks of about five leases.

Not built:

- **Reusing Pebble's iterator between reads.** Opening and closing one is 2 µs. A kept iterator holds obsolete tables on disk.
- **All labels in memory.** Label reads would need neither disk nor worker. At 4 B a copy that is 5 MB, and the release build already peaks at 92 of 100 MB.
- **Reading on the socket's goroutine.** Wake-ups of threads are 7% of the CPU time of lookups, but a stalled disk would stop the socket.
- **Shorter packet headers.** A flag for one-packet calls would save 7 of about 165 B.

## Bytes of a lookup

Counted by kind of request at `1f8cb7e`, 1.9 reads of pages were 70% of a lookup, at 2,340 B a reply, and 7.3 reads of digests were 20%.

| Change | Bytes per lookup (busy) |
|---|---|
| Before | 8,310 |
| Digests of 6 B for 16, and pages that name a claim's provider by its lease (`1f8cb7e`; windows of 30 s) | 6,705 |
| One read of pages where the replicas are near (`d025f5d`), and labels alone | 4,949 |

A hash needed 12 bytes so that a faulty replica could not forge a page that collides with the true one. With a salt that only the reader and one server know, 4 bytes leave it a chance of 2^-32 for each page and server.

My first design had the reader send one hash of all the digests that it had seen, and an equal replica answer with a flag. I dropped it on paper: in prefer-new a new reader asks all v1 replicas at once, before it has seen any.

Short labels collide, so I checked what a collision can do. An absent key costs one more round trip in 1 of 6,500 lookups. There was also an older fault: in a truncated reply, the only digest with the reader's label could be a neighbour's, whose page a faulty replica had sent as the reader's. The reply then counted as complete. Digests of a truncated reply are now ignored. I found this by reading; `TestDigestNamesAKnownPageOnlyWithoutAmbiguity` covers it.

One table of leases for a whole reply would save about a sixth with 10 providers. I left it, since it shows every reader who provides under a prefix.

## Idle upkeep

**Wrong guess: it is mostly lease renewals.** Calls per server in the idle window of `lookup.json` at `1f8cb7e`, as encoded size plus 80 B a call:

| Calls | B/s |
|---|---|
| Refreshes that follow a start, 30 and 90 s after it: walks and fills | 190 |
| Reconciliation: repair and catch-up under churn | 157 |
| Renewals, without their polls | 48 |
| Probes, most of them for those fills | 42 |
| Raft and relayed renewals, a fixed 28 kB/s for the network | 29 |
| Heartbeats, at 6 times their production rate | 10 |

That window has Wayfern's start and its repair, and none of kad-dht's refreshes, so it is no measure of steady upkeep. `upkeep.json` sets repair apart and gives both systems their refreshes. It led to three changes elsewhere: old servers walked v2 in every refresh (`f824495`), settled buckets were filled again (`53e0291`), and a renewal polled while it waited for the leader (`08e05f6`).

The unshortened `upkeep.json` at `947f443`, before the first two, gave 282 B/s under load against 792 for kad-dht, and 1.24 ms/s idle against 6.2. The peer's idle window there had 1,523 B/s, more than under load, so it probably includes the end of its clients' bootstrap. Its 2.0 to 2.1 ms/s in `lookup.json` is the safer figure. With all three changes (`13e2ee5`, busy), upkeep was 168 B/s both idle and under load, idle CPU 1.08 ms/s, and a lookup 4,663 B and 5.65 ms. kad-dht's lookup, on 16 reserved cores, was 62,832 B and 46.8 ms.

Idle CPU time has no large part left: Go's scheduler is 26% of the profile, and the two fsyncs of each renewal 17%. Saving the disk's counter only after a write would remove those, but a full or rolled-back disk would be noticed later.

## Idle memory

Of 33 MB, 24 were pages of the executable. Method pruning is on already, and no one dependency is large.

| Step | With cgo | Without |
|---|---|---|
| Before | 33.0 | 29.9 |
| `MADV_DONTNEED` on read-only file mappings, 5 s after the start | 32.5 | 23.8 |
| and `MADV_NOHUGEPAGE` | 32.5 | 23.5 |
| and a mapping for each 64 KiB (`b58187d`) | 23.3 | |
| `BenchmarkServerFootprint`, at that step | 21.9 | 21.8 |

The difference was not cgo but the page cache: that file had folios of 2 MiB, and one fault maps a whole folio unless its mapping ends first. The page cache still holds the file, so the gain is that unused pages no longer count against the process and can be reclaimed first. Private memory is 8 to 9 MB, as before. I did not measure what the code loses by running without huge pages.

The unmapping was later deleted: it lowered a figure and freed nothing. See `harness-biases.md`.
