# Bug 299: withdrawals of scattered ids slowed every lookup and stalled repair

State: fixed

**Found by** a model that withdrew a random half of a million ids on real processes.

**How it showed.** Lookups fell from over 3,000/s to 26 to 62/s, and a renewal did not cure it. Repair stalled. A server spent 72% of its CPU time decoding lease rows.

**Cause.** A lease has at most 128 serial ranges, so such a provider needs about 2,000 of them. Decoded, they exceed the 3 MiB cache. Where leases alternate, a row had up to 64 KiB of them, and each miss decoded all, for every entry that a lookup, a summary or a repair's write visited.

**Fix.** A fragmented row has a [stored index](../docs/storage.md#indexed-lease-rows) without pointers: serial to lease, and lease to expiry, digest and location. A read seeks the row, searches it in place, and decodes one lease at most. Summaries decode none, and a write of a stored lease compares only digests. Rows have a bounded number of segments. The codec of serial ranges handles words instead of bits.

`BenchmarkReadAfterTurnovers` has 10 providers that replace a random half of 100,000 ids three times. All times are from 3 cores of a heavily loaded machine, and the last column is from single runs.

| Option | Read of one record | Scan, for each record |
|---|---|---|
| No turnover | 20 to 28 µs | 0.7 µs; 1.7 to 2.5 µs in a summary |
| Before | 705 to 756 µs | |
| A larger cache | Not built: the next larger provider exceeds it. | |
| Index, with rows as large as before | 88 µs | 57 to 70 µs |
| Index and bounded rows | 47 to 51 µs; 308 µs once, beside two loading networks | 11 to 14 µs in a summary |
| Also resolve entries in the order of the rows, in batches that double from 1 | | 2.7 µs; 13 µs in a summary |
| The same in batches of 4,097 (chosen) | | 5.5 to 9.9 µs in a summary |

The index alone was a wrong guess: each miss of the block cache then decompressed a whole large row. Doubling batches gained a summary nothing, since its scans end after 4,097 entries.

On real processes, 10 providers replaced half of their ids three times on 3 servers. The table has the servers' CPU time for each lookup of a stored id, before and after.

| Phase and withdrawal | Ids of each provider | Before | After |
|---|---|---|---|
| new-only, signed | 30,000 | 305 µs | 575 and 631 µs |
| new-only, signed | 30,000 | 411 µs | 662 and 546 µs |
| serve-both, at expiry | 30,000 | 691 µs | 972 µs; 1,258 µs after a restart |
| prefer-new, signed | 20,000 | 1,664 µs, soon after the step began | 1,976 and 1,101 µs |

Lookups of absent ids rose 2.2 and 1.6 times in the first two runs, and 1.8 times after the restart in the third. The stores then also have 2.5 times the entries, since withdrawn ones stay until they expire. In a profile, finding and encoding leases took about a third of a server's time. The third run also measured 1,580 and 2,401 µs while background work, which was not profiled, took up to one core. After the restart, its servers were ready within 30 s and idle after 35 s, having used 28 s of CPU time each.

**Tests.** `TestReadCostIsIndependentOfFragmentation` counts allocations for each record. The turnovers added 245 to a lookup, 249 to a summary and 1,706 to a repair's write, and now add about 8, 4 and 5. `TestIndexedRowsHaveThePreferredLeasesAndABoundedSize` compares the index with a plain search, and `TestFirstExpireIndexesTheFragmentedRowsOfFormat2` has the migration.

**Cost.** Record stores get format 3. The index takes 3 to 4 bytes for each run of serials, and up to 20 with serials that lie far apart, outside the lease quotas. A read of a fragmented row always seeks, even if the provider has few leases. Rows of earlier formats stay slow until the first expiry pass.

**A defect of the first version.** `Expire` decoded an indexed row from the value of a `Get`, while the reads of its shared leases invalidated that value. The store then reported an intact row as corrupt. It showed once, in `TestRecordsMatchModel` under the race detector. `decodeLeaseRow` now copies the value, and `TestIndexedRowFromGetOutlastsTheReadsOfItsSharedLeases` fails without that.
