# Cheaper joins, and recovery on saturated cores

**Problem.** After [streamed copies](streamed-copies.md), a join of 1.3 million entries took 72 to 80 µs and 203 to 211 B a copy, where the floor is 5 µs and 127 B. A full server took 172 to 177 MB. [Bug 312](bug-312-slow-verification-after-saturated-waves.md) was not traced.

Unless marked idle, figures are single runs on 3 cores of a busy 32-core AMD EPYC, most under `perf`. They show only large differences.

## One join

| State | µs a copy; the joiner's | B a copy | s |
|---|---|---|---|
| Before, on 8 idle cores | 72 to 80; 28 to 30 | 203 to 211 | 24 |
| Each filter key is streamed once; packed table and entries | 35; 22 | 156 | 24 |
| Witnesses vouch for leases, and a lease is hashed once for all pages; also [fewer compactions](syncs.md#compactions) | 24; 13 | 157 | 14 |
| Three sources pull a large difference, with fewer scans | 23; 14 | 155 | 14 |
| `3d039c3d`, three runs at once on 8 idle cores each | 19 to 21; 11 to 12 | 155 to 156 | 12 |

The changes of one row were not timed apart. In the profiles, verifying leases fell from 3.9 s to under 0.3, the store's writes from 7.4 to 5.0 s, and compactions from 3.9 to 1.0 s. The first row may include filter pulls of the benchmark's own set-up, for which it now waits.

**The filter.** Each entry travelled 2.6 times. By reading, streams overlapped after 6 s, a source resent a range of which the puller lacked a fifth, and a joiner began with the passes that suit a return. Streams now lock their keys, and a large range is split before it is resent.

| Option | Decision |
|---|---|
| Omit the entries that follow from copied records | Not built. It saves 4.6 B a copy, but the filter's coverage would wait for the records, which are 10 times as large and can be refused. |
| Coarser times in the table | Unsafe: all servers must round alike, and a revision changes K. |
| Writers round the expiry down, to a power of two seconds near K/256 | Chosen. It is always safe, and a time takes 9 bits instead of 19. |
| Pebble's ingestion | Not built. Concurrent writes overlap every range, so tables would land in level 0, and they lie outside the watermark. |
| Cached digests | Not built. They need a cryptographic hash for each block, and bulk writes change every block within seconds. |

**Leases.** The witnesses' digests already covered them. F equal symbols prove that a correct server holds a lease, as they do for a claim.

## The filter's table

Blocks have up to 126 words of as few bytes as their fingerprints and times need: 6.4 B an entry with all overhead, against 9.0. A digest takes 5.9 ns an entry instead of 4.9. Decoding into a list first took 8.3, and prefetching made that slower. Lookups interpolate and prefetch 32 at a time, because cache misses in them took 6% of the cores of real machines; that was not timed alone.

| `BenchmarkServerFootprint` | Resident MB | Peak |
|---|---|---|
| Blocks that grow | 177 | 203 |
| Blocks of one capacity | 177; 182 | 201; 217 |
| Repacking reuses their data, and a first scan keeps 1 MB of symbols instead of 8 | 150 | 178 |

**Wrong guess:** that fewer live bytes would mean less resident memory. 20 MB of the spans in use were free. The likely cause is that a start replays the log and repacks each block many times.

## Many joins at once

Twenty servers joined 20 sources with 200,000 entries of 5,000 providers. The filter's pulls took a sixth of all CPU time, for four reasons:

- A server that missed a view pulled its whole filter, although the history then showed that it had been a replica.
- Each round added 11 sources, since it did not count the running pulls.
- Joiners streamed from each other, and bisected the differences.
- A gap that lasted made both ends scan again in each round. A request without probes now comes first.

Fixing the first three took the run from 43.5 to 35.6 µs a copy, and the requests from 34 to 4.4 MB. The fourth lowered a server's pulls from about 175 to 120, with 100,000 entries. The sources of these runs still had gaps from a restart of all.

## Saturated cores

A log of every session in `saturated-waves.json` showed verifications of 2 to 4 requests that took 11 to 36 s, and probes, which scan nothing, that took 4 to 35 s. The [budget](background-budget.md) charges elapsed time. With 25 processes a core, a short step was charged for two waits in the run queue, and a server had hundreds.

Short steps now share a turn, verifications go before copies and those before upkeep, and probes skip the budget. Absence returned 12 and 22 s after the two crashes instead of 50 and 60 s, in one run each. Probes took 0.2 s, but the verifications after the crashes still took 15 s. Charging CPU time instead was rejected: 25 servers at the least share would then take 78% of a core.

## Real machines

In two runs of 20,000 peers, a tenth of the joins took over 220 to 370 s. Catch-up moved 100 GB of records and sketches, and 36 GB for filters. The scans and turns above, which only the second run had, did not lower those bytes. By reading and from the sizes of the calls, the cause is sources that lag behind bulk writes. A sketch costs as much for an entry that the source lacks as for one that it brings, one request covered 2,900 differences, and a busy source asks for a pause of 4 s after each.

Such sketches now share a request, up to 16 of them. A filter's pull prefers another source to a laggard, and a page asks further witnesses. In the simulator, a pull from a source that lacks 30,000 of 120,000 records takes 5 requests instead of 19. The sketches of records still have as many bytes.

**Real machines have not shown whether those three changes gain anything.** Of [two runs](where-the-time-goes.md) with them, one on slower machines was worse, with 132 GB of catch-up, and one on faster machines was better, with 82 GB instead of 99. Replies of up to 800 kB may time out on starved machines.

## One queue

`pullQueue` has the pulls for verifications, copies, suspects and dependencies, their order, and the one place that logs them. Suspects and dependencies lost their own limits and flags. The four ledgers of what a pull proves remain apart, since merging them changes safety rules.

## Leases that travel once

| Change | Gain, one run under `perf` on 4 cores |
|---|---|
| Both keyspaces share one dictionary, since a provider writes the same leases in each | A join takes 148 B a copy instead of 155. |
| A selection of 128 or more symbols names its leases as a stream does | A return takes 7.7 MB instead of 9.4 to 10.5. Simulated, 200 missing leases took at most 300 transfers instead of 760. |

The first acts on returns too, and was not measured apart there. Front-coding the keys of a batch would save about 4 B an entry. It was not built, since it changes every write for 3% of the bytes.

## Results

| Figure | `9970e67`, from a profile on other cores | `3b10e98a`, three runs on a separate machine | Target |
|---|---|---|---|
| Join: CPU time a copy | 141 µs | 15.6 to 17.8 µs | 12: missed |
| Join: bytes a copy | 255 B | 149 to 150 B | 150: met, without a margin |
| Join: until ready | 70 s | 12 s | 15: met |
| Return: CPU time | 88 s | 11.1 to 12.8 s | 4: missed |
| Return: bytes | 20 MB | 6.6 to 7.2 MB | 5: missed |

The two columns did not alternate, and the first has no key filter. `9970e67` lacks `BenchmarkCatchUp`, but runs it with the three test files of `022b6e9b`, less the case for `disk.MarkerName`. That was tried only with 20,000 entries.

## What stands in the way

The profiles are of the run under `perf`, which took 22 µs a copy, and include about 3 s of the servers' idle work.

| Target | Limit |
|---|---|
| 12 µs a copy, or 16 CPU s | The profile of 32 s is flat: the collector and allocation 7.2, the joiner's store 5.0, digests 3.6, reading entries and leases at the sources 2.5, flushes and compactions 2.1, encoding and parsing 2.2, the transport about 3. No call site has over 0.3 s of the allocations. Without any collector, allocation or digest, 18 s would remain. So the target needs a store without a log, memtable and compactions, and rows that are never decoded. |
| A return in 4 CPU s | Of 16 s, the start takes 3.0: the index 2.3 and the filter 0.7. Digests of records take 3.6 and those of filters 2.6, at 27 and 5 ns an entry. The protocol needs one digest at each end for each of 18 sources of records and 10 of filters, which is 1.3 and 0.4 s. With the start that is 4.7 s before a record moves. |
| A return in 5 MB | The 28,000 entries are 3.4 MB, their leases 0.4, and the filter's pulls 0.7. One sketch of each difference is at least 0.6, so 5.1 MB without any header. The other 2.6 MB are sketches that were too large or repeated, and leases that differ in many ranges; they were not counted apart. |
