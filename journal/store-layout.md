# Layout and memory of the record store

The goals for a server with 1.33 million copies were 100 MB of memory, 300 MB of disk, 10 µs for a read and 10-15 µs for a written copy. The store missed them all, and its leases had helped to keep an overloaded network down (`separate-machines.md`).

The benchmark holds 665,000 entries per keyspace. Ten providers have half, and 50,000 small ones with a lease each have the rest, written by 24 neighbours as repair would. Unless marked idle, figures are single runs of CPU time on a 32-vCPU machine with a load average of 20-90, and vary by a third.

## Leases

A provider's leases were one immutable set, cached whole and copied by each write. Once the sets outgrew the cache, every access decoded and sorted all of them: 40,000 single announces by 4 providers took **12.9 ms** of CPU each. A smaller cache, which the memory goal needs, would have reached that cliff sooner.

| Option | Verdict |
|---|---|
| The lease inside each entry | Not built. It saves a seek per small provider, but adds about 200 B to half of the entries, and a renewal rewrites them. |
| A row per range of serials | Not built. Random withdrawals make one range per entry, so a renewal would write a row per copy. |
| **Rows over disjoint spans, each with the leases that win in it** | Chosen. The same announces take 0.25 ms, fsync and read included. |

A lease that spans rows is stored in each. My first rule ended a row once half of its bytes belonged to leases that had ended, which should at most double the size. A test with 40 interleaved leases found 820 copies: a lease counted as ended at the edge of the rows being rewritten, so every write split off another tail. A lease now ends only at its own last serial, and a rewrite includes up to 16 rows between two that it overlaps.

The cache holds rows. Keying it by a digest in the provider's row had cost a `Get` per read. Now a write evicts what it replaces, and a reader may add a row only if no write to that group of providers overlapped its transaction.

The price is paid with many small providers. Their leases fitted the old 32 MiB cache and do not fit 3 MiB, so a full scan went from 4.5 to 10 µs per entry. A second cache of expiries alone (not built) would take 3.7 MB per store, and would not help in production, where a small provider has about one entry on a server.

## Disk

Bytes per copy in v2, with a goal of 225 over both keyspaces; v1 takes 18 more.

| Step | Entries | Index | Leases and counts | Logs | Total |
|---|---|---|---|---|---|
| Before | | | | | 296 |
| Lease rows, compacted | 183 | 47 | 17 | 19 | 265 |
| 16 bytes of the provider in keys, 8 of the writer, columnar blocks | 150 | 47 | 19 | 19 | 235 |
| No recycled logs | 150 | 47 | 19 | 0 | 216 |

Wrong guess: that Snappy would remove the repeated ids of large providers. It gives up on blocks that are mostly signatures.

A near miss: I first meant to keep a key's first 16 bytes. A key and its negation differ only in the last bit, and whoever has one can sign for both, so that collision is free. The provider key therefore includes the last byte, and the model test uses such a pair.

Not built: 8 bytes of the position and a hash of the rest in the index would save 16 B more, but renewal digests would have to be defined on that form.

Pebble frees deleted rows only when later writes push their tombstones down, and its own trigger needs table statistics, which are off because they retry a read error without a pause. The store therefore compacts itself. A whole pass costs 3 µs per entry, so a threshold of a sixteenth costs about 50 µs per deleted entry at worst, and far less when a large provider's records lapse together.

## Reads

One change at a time, in µs, with only the ten large providers, before the shorter keys and without a final compaction:

| Change | Hit | Miss | Prefix | Fill, per copy |
|---|---|---|---|---|
| Old store, 128 MiB cache | 34 | 19 | 68 | 23 |
| New store, 12 MiB cache, filters on a position's first 8 bytes | 20 | 8.0 | 29 | 31 |
| Row blocks instead of columnar | 23 | 9.4 | 32 | 28 |
| and MinLZ | 22 | 10 | 32 | 28 |
| and no compression | 21 | 9.9 | 32 | 27 |
| and 2 KiB blocks | 18 | 9.5 | 33 | 30 |
| and 4 sublevels in level 0 | 29 | 12 | 49 | 23 |

No option matters much; the number of levels does. Compacting to one level after a bulk load gave 16, 6.2 and 18-21. Of such a prefix read, 27% is the `pread` system call, 25% the rest of loading a block and 13% this package. Pooling iterators could save 5% and was not built. Reaching 10 µs needs the data in memory, or a store other than Pebble.

## Memory

| Step | Resident, MB |
|---|---|
| A cache of 12 MiB per store instead of 128 shared | 183 |
| `mallopt` called from Go, a paced collector, 2 MiB memtables | 152 |
| `mallopt` in a C constructor | 88, peak 105 |
| The same without cgo | 103, peak 115 |
| Smaller caches and blocks that fit a 4 KiB size class, without cgo | 80, peak 99 |

Of the first figure, 95 MB was `malloc` holding a 24 MB cache, because glibc gives each thread an arena. `MALLOC_ARENA_MAX=1` alone gave 102 MB. Calling `mallopt` from Go did little, since the runtime's threads had their arenas already. Between 21 and 25 MB of every figure is pages of the executable, which all peers on a host share.

A memtable of 2 MiB instead of 4 costs 1-1.4 µs per written copy. It saves twice its size, because Pebble keeps a spare.

## Result

On an idle machine, alternately, medians of three runs in µs of CPU. "Before" is the old store with the new benchmark.

| | Full server, before | after | Large providers, before | after |
|---|---|---|---|---|
| Hit | 47 | 26 | 43 | 15 |
| Miss | 19 | 5.6 | 19 | 6.0 |
| Prefix | 127 | 100 | 59 | 17 |
| Scan, per entry | 2.6 | 8.0 | 1.1 | 0.9 |
| Fill, per entry | 34 | 40 | 20 | 25 |
| Renewal from the index, per entry | 0.54 | 0.54 | 0.63 | 0.58 |
| Disk, B per entry | 296 | 215 | 241 | 195 |

The smaller caches made a random fill and a scan of small providers slower, and the fill now includes the final compaction. With small providers, three quarters of a prefix read is the seeks for about five leases. Storing a small provider's lease with its entry is the next thing to try, if the disk allows.

## Fresh providers first

An index by expiry would make every renewal rewrite entries. Paging by expiry is also unsafe: a claim that is renewed between two pages moves ahead of the cursor and is missed. So only the first page is ranked, from memory, and the others are complete and in order of id.

## Lease rows during a slow fsync

The cache admitted no row of a provider, or of the others in its stripe, while one of their writes awaited its fsync. Each read then decoded its rows again, which took 7 to 39% of the CPU in one overloaded run.

Such a row now stays in the cache, marked as not current. A transaction seeks the row in its own snapshot, and uses the decoded one if the hashes of the encodings are equal. That needs no new argument about which snapshot may see which lease, as keeping the old rows until the fsync ends would. For a row of one lease with 128 ranges, `BenchmarkFindLeaseWhileAWriteIsPending` went from 7.1 to 1.4 µs. I did not repeat the overloaded run.

## Resources and speed (from docs/storage.md at `25fbb84`)

A record store has 9 MiB for Pebble's blocks and memtables, and caches 3 MiB of leases. The catalog has 48 MiB. All fill on demand. A process keeps tables open with up to a quarter of its descriptor limit (512 to 16,384), and an idle store takes 2 goroutines, 9 descriptors and 250 kB of heap.

A server lets garbage grow by 12 MiB, or by 30% of a larger heap, unless `GOGC` is set. With cgo, `wayfern` limits glibc's `malloc` to one arena; a program that embeds a server should set `MALLOC_ARENA_MAX=1`.

All figures are from a virtual machine with 32 AMD EPYC vCPUs and ext4. A full server has 665,000 entries in each keyspace. Ten providers hold half of them, and 50,000 small ones with a lease each hold the rest.

### A server process

    go test ./test/e2e -run '^$' -bench ServerFootprint -benchtime 1x

Eight full servers reconcile, store 10,000 more ids and answer 10,000 lookups. These are the worst server's figures, from one run per build at commit `228782a`.

| Figure | With cgo | Without, as released |
|---|---|---|
| Anonymous memory, empty | 9 MB | 9 MB |
| Anonymous memory, full | 56 MB | 58 MB |
| Resident memory, empty | 34 MB | 30 MB |
| Resident memory, full, at its peak | 82 MB | 89 MB |
| Data directory | 299 MB | 299 MB |
| From start after `SIGKILL` to ready | 0.09 s | 0.10 s |

Resident memory includes pages of the executable, which the processes of a host share and the kernel can reclaim.

### One store

    go test ./internal/store/disk -run '^$' -bench 'Server/(v2|large)|Ingest|PopularKey' -cpu 4

These are CPU times, with fsyncs and compactions, and medians of three runs on an idle machine. Reads are of random keys in a compacted store.

| Operation | Full server, v2 | Only the ten large providers |
|---|---|---|
| Disk, per entry | 215 B | 195 B |
| Read a stored key | 26 µs | 15 µs |
| Read an absent key | 5.6 µs | 6.0 µs |
| Read a prefix of about 11 keys | 100 µs | 17 µs |
| Scan, per entry | 8.0 µs | 0.9 µs |
| Renew a large provider and hash its index, per entry | 0.54 µs | 0.58 µs |
| Fill in random order, per entry, without signature checks | 40 µs | 25 µs |
| Write a record with its own lease and read it, 32 writers | 0.25 ms | 0.23 ms |

| Case | Figure |
|---|---|
| List the keys of a prefix in the full server, without leases (busy machine) | 12 µs |
| Decode, verify and store 20,000 copies in requests of 400, per copy | 17 µs in order of position, 20 µs in random order |
| First page of a key with 30,000 providers | 26 µs, after 0.38 s for the first read |
| Directory over 20 cycles that each replace half of 665,000 entries (`-bench Cycles`, one run) | 174 MB after the first, never more, and 124 MB after the last |
