# Small writes from many providers

**Problem.** At full size a server gets about 50 `Store` calls a second, of 29 copies each, from providers that are new to it ([bug 380](bug-380-many-small-providers.md)). `BenchmarkSmallWrites` in `test/e2e` gives that load to 20 real servers on 4 cores, whose stores have 300,000 entries each. An `Intent` and its `Store` cost a server 2,000 µs there, or 69 µs a copy. Earlier benchmarks had one provider and warm caches.

| Part, by `perf` | µs before | After the group commit |
|---|---|---|
| Writing and syncing the log, twice | 330 | 100 |
| Scheduler and its monitor | 210 | 125 |
| Seeks for the provider's usage and leases | 130 | 0 |
| Memtable | 155 | 90 |
| Key filter | 140 | 80 |
| Index | 90 | 65 |
| Signatures of the lease and one claim | 115 | 115 |
| Transport, with half a handshake, and the handler | 460 | 410 |
| Collector, flushes and the rest | 370 | 225 |

Nearly everything waits for memory: 20 processes share the caches, and each runs for a millisecond at a time.

## What each change gained

The servers of one network ran different binaries at the same time and got the same requests, so they shared the noise of a busy machine. Figures are µs of CPU time for an `Intent` and its `Store`, at 50 or 55 a second. Compare only within a row.

| Change | Without | With |
|---|---|---|
| Every account's usage and highest serial in memory | 1,976 | 1,803 |
| Writes wait 25 ms for others | 2,208 | 2,108 |
| Writes wait 100 ms, and callers retransmit as before | 2,208 | 1,728 |
| Writes wait 100 ms, and callers allow for it (chosen) | 1,962 | 1,298 |
| Only a `Store` waits 100 ms, with the changes to the searches | 1,962 | 1,677 |
| One signature check for a group | 1,141 | 1,101 |
| All, and the transport's single thread: three runs | 2,137; 1,993; 1,868 | 1,101; 1,085; 1,014 |

The host took under 1% of the CPU time in the last two. In the same three runs an `Extend` went from 1,051, 960 and 1,041 µs to 873, 841 and 881, a prefix read from 649, 560 and 680 to 572, 501 and 613, and a read of labels from 157, 112 and 131 to 139, 91 and 108. Most of that is the single thread. Peak memory rose by 5 MB.

**Group commit.** Pebble shares a sync between updates that overlap, but 45 updates a second of half a millisecond do not. So the handler collects writes, and the store makes one update of them. That also shares the hand-offs, and the cache misses of the code. Writes of different providers touch different rows, apart from two counters, so no write needs to see another's batch. Nothing is acknowledged before the sync, as before.

A write waits only while 16 peers have written within a second: with fewer, each would wait for its own previous write. The cost is up to 200 ms more for a bulk call under that load, 25 ms for an urgent announce, and a retransmission that starts as much later. A provider of an earlier release polls once instead. A group that its timer starts runs as local work, so while reads are slow its small writes share the background's workers.

**Searches.** These changes were not timed alone. The deadlines of new entries are logged without a search of the filter, since a merge is idempotent. A reply needs no search for a record whose own deadline suffices. `sorted.Map.SeekAll` overlaps the cache misses of 32 searches.

**Bulk writes** of one provider do not wait. `BenchmarkAnnounce` with 40,000 ids and empty stores, in µs a copy, also has that day's changes to the provider and the transport:

| Stage | `fc6a40cf` | `b17f916d` |
|---|---|---|
| bulk | 8.5; 7.8 | 7.3; 8.8 |
| bulk of an old provider | 7.6; 7.4 | 7.0; 8.8 |
| calls of 5 ids | 239; 232 | 165; 199 |

The second new run was up to 7 times slower in wall time. Other work had filled the disk's queue, so that a sync took 2.2 ms instead of 0.5 just afterwards. It was not repeated, and full stores were not run.

## What failed, or was not built

| Attempt | Result |
|---|---|
| A log with `O_DIRECT` and `O_DSYNC` | A paced commit took 107 µs of CPU time, against 114 for a buffered overwrite and 160 for an append. Both wait for the disk three times, since ext4 without a journal also writes the inode. The [earlier gain](syncs.md#what-one-commit-costs-the-disk) was that of a hot loop. |
| Huge pages for a server's heap, by `MADV_COLLAPSE` | 1,870 µs against 1,976, for 8 MB more. Not built. |
| Pebble's `WALMinSyncInterval` | Not built: it would delay every update, also those of one sequential copy, and each write would still run alone and cold. |
| A cache of verified leases for both keyspaces | Not built: the claim's check remains, so it saves about 1% by estimate. |
| Reading a chunk of the index ahead of a scan | 6.2 and 7.0 ns an entry, against 6.4 twice (`BenchmarkColdFingerprintScan`). A third of that is the memory's bandwidth. |
| The same for the filter's blocks (kept) | 4.7 and 4.5 ns, against 6.4 and 6.6 (`BenchmarkColdComputePart`). |

## What stands in the way

In a profile of the bulk writes of `peak-faults.json` at full size, with these changes, a server spent 35% of its time on receiving, most of it on sessions. The rest is flat: signatures 6%, the memtable 6%, flushes 5%, the index 5%, the log 5% and the filter 4%. A log of our own with sorted segments would save most of the memtable and the flushes, which is a tenth.
