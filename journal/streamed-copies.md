# Streams, and comparison by scanning

Problem: catch-up saturated migrations. A profile of `9970e67` on 6 shared Xeon cores gave 141 µs and 255 B a copy for a join of 1.3 million entries, and 88 CPU seconds and 20 MB for a return after an hour. The causes were:

- The summary tree looked up a lease for each entry, and its digests included each expiry. One missed renewal of a large provider was 33,000 differences.
- Every page repeated the leases and provider ids of its entries, and the copier verified them again.
- The copier verified every claim.
- Short ids cost 3 B for every record of a range that differed anywhere.

`docs/copying.md` describes the result. It needs the store's in-memory index, without which a scan for each pair is too slow; that is why `reconciliation.md` rejected sketches.

## Options

| Decision | Chosen | Not chosen, and why |
|---|---|---|
| Finding differences | A sketch of a fixed size, whose cell counts also estimate the size of the next | A rateless one needs the same set for every batch of cells, and the responder keeps no state. It also touches about 18 cells for each entry instead of 4. |
| Leases | Symbols of the leases that the compared entries use | All stored leases: two servers share only part of their keys, so those sets always differ. |
| The dictionary | The copier fetches unknown leases by symbol after each page | State at the source would send each lease once for each of 4 to 20 sources. A phase for all leases first would store leases without entries. |
| Unverified entries | F witnesses confirm a page before it is stored | Storing first and counting the later comparisons needs no extra request. But a crash would forget what is unverified, a forger could fill the quota, and joiners could vouch for each other's unverified entries. |
| One dictionary for both keyspaces | No | It would halve the leases in the benchmark only. A real server's two ranges have different small providers. |
| Cached digests for key filters | No | A cache needs an unsalted sum, whose terms providers choose. |

A witness costs one request of about 100 B for a page of 8,192 entries. Asking them only after the page had arrived doubled the round trips, and `TestCopyUnderBulkWritesPullsEachRecordOnceFromSeveralSources` failed. A page is now confirmed and stored while the next one travels.

## What moving a lease alone requires

`reconciliation.md` sent whole records because an entry could expire between the comparison and its new lease. Three rules replace that. Each has a test, and the first two a case in `test/mutation`.

- If the receiver has an entry that is past its expiry, the range is compared once more after the leases have moved.
- If a selected lease is gone, a renewal has replaced it, and the range is compared again.
- A lease is offered by its provider and its lifetime. My first offer named one of its entries, which is wrong if the receiver has a later lease for only that one. The second named the lease itself, and a returning server then pushed all its stale leases to 3 replicas.

## Invalid claims

I first let an invalid claim end nothing, since a faulty source could as well omit the record. But the promises tolerate servers that forge, and not those that lie about absence. A source that corrupted its pages would have counted as copied. Now an invalid entry in a page causes another pass, in which the source's own digest still shows the true record. An invalid entry that its sketch did not have fails the session.

The proof of completeness read stores too. One invalid claim made v2 refuse its batch, and was a miss in every pass.

Symbols are not cryptographic, so a source must not know the salt under which its page is confirmed. The event loop drew salts from PCG, whose state follows from its outputs. It now uses ChaCha8.

## Wrong guesses

- **The records would dominate.** With four days of keys, a key filter has three times as many entries, and a digest took 14 ns for each. Twenty restarted servers on 3 cores never became ready: each ran 19 filter digests at once, the pulls timed out, and each failure repeated the comparison of records. Digests of the raw words take 4 ns.
- **A scan of records would be cheap with the index.** It took 6 µs an entry with 50,000 leases, against 0.8 µs with 10, because it decoded each lease. A stream now reads the lease's digest and first serial from the index.
- **One kind of index scan would do.** It took 35 to 45 ns an entry on a loaded machine, and one that reads each lease's row once takes 14 to 16.
- **Mispredicted branches made that scan slow.** A version without them took 8.1 to 8.6 ms for 665,000 entries against 7.4 to 9.4, in two runs each, and was dropped.
- **The collector would not matter for a heap without pointers.** Pages in flight and the dictionary have many, and a server collected after every 12 MB. That was 40% of the joiner's CPU time.
- **The first full-size run measured the copy.** Its deadlines were due, so all sources refreshed every key meanwhile.
- **A set has about as many ranges as nodes.** The fast digests listed the ranges of a key set, and a faulty server's set of n nodes can have 2^n. `TestFaultySetsInRepliesCostBoundedMemory` exhausted the machine's memory. The list is now bounded, and the rest is classified by entry.

## Measurements

`BenchmarkCatchUp`, one run each, on 3 cores of a machine with a load average of 100 to 180, under `perf`. A lease took 33 µs to verify there.

| State | Entries a keyspace | Join: µs and B a copy; s | Return: CPU s; MB |
|---|---|---|---|
| Before, without key filters and `perf` (`022b6e9b`) | 40,000 | 76; 227; 12 | 2.8; 3.9 |
| Streams and sketches, with due deadlines (`444a5258`) | 665,000 | 139; 371; 69 | 35; 23 |
| The same, with current deadlines | 200,000 | 74; 187; 13 | 6.0; 5.8 |
| More garbage in a burst, offers by provider, and sketches of filters | 665,000 | 47; 180; 26 | 33; 18 |

The changes of the last row were not measured one by one. In its return, the new keys had random deadlines, which defeats the filter's search among the latest expiries; the benchmark now gives them fresh ones. A server is ready no sooner than about 12 s after its start, since joining takes one lease.

Of that join's 72 CPU seconds, the collector took 14, the joiner's store 15, digests of records 10, key filters 8, verifying leases 4, and reading leases at the sources 3. Claims took 0.3.

On an idle 32-core machine, four full-size runs went at once, on 8 cores each. The earlier code has no key filters to copy.

| Commit | Runs | Join: µs a copy; of which the joiner's | B a copy | s | Return: CPU s | MB | The joiner's peak memory |
|---|---|---|---|---|---|---|---|
| `022b6e9b` | 1 | 137; 86 | 228 | 74 | 122 | 32 | 165 MB |
| `48ef66fb` | 3 | 72 to 80; 28 to 30 | 203 to 211 | 24 to 25 | 14 to 20 | 8.6 to 10.9 | 269 to 297 MB |
| Target | | 12 | 150 | 15 | 4 | 5 | |

Every target is missed. The join is worse than in the last row above, all of it at the sources, and those runs were not profiled. In the first, records took 136 B a copy as before, but key filters 55 instead of 31. A later profile with 200,000 entries had the sources' scans of key filters as the largest item: 7.7 of about 24 CPU seconds, for 1,266 pulls. The returns omit key filters, which are now pulled after the measurement has ended. The joiner's share did not fall on the idle machine, so the load had inflated it less than I thought.

## What remained

[A later entry](cheaper-joins.md) continues from here.

- **Ingestion.** A streamed page still passes through Pebble's log, memtable and compactions, at about 10 µs a copy on those cores.
- **Key filters** are 31 to 55 B of a join's copy, where 16 were planned, and repeat the deadlines that the stream has carried.
- **A returning server pushes** to 3 replicas until it is listed. It cannot pull meanwhile, so each of those sessions decodes the whole difference again.
- **Leases recur in each part** of a split range, in its sketch and in its scan. Settling them once for the whole range would shrink both.
- **Opening a full store** takes 2.7 CPU seconds, of a return's target of 4.
