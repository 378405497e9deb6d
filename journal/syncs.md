# Fewer syncs

**Problem.** `scale.json` answered 34% of its lookups on a disk and 99.96% on tmpfs ([the profile](scale-collapse.md)). A small write cost a server four syncs: the intent and the claim, each with its log and its watermark. Each renewal of a membership lease cost two more, and so did each save of `peer.state`.

## A lazy watermark in record stores

The [watermark](lost-writes.md) tells a damaged end of the log from a torn write. It is still written after each sync of the log and before the write returns, but a record store syncs it only at opening and closing.

| Damage to the log follows | Before | Now |
|---|---|---|
| a clean stop, or a killed process | detected | detected: the watermark is synced, or in the page cache |
| a loss of power, in a log that has a successor | detected | detected: the gap leaves two update rows |
| a loss of power, in the last log, before the kernel's last write-back of the watermark | detected | detected |
| a loss of power, after that write-back | detected | The store opens as of an earlier update. |

**Why the last row is safe.** The log is replayed in order, and the server's state is a row in it. So the result is exactly a snapshot of the block device, which the protocol must already survive:

1. If the lost end has a counter that the server has reported, the coordinators refuse the disk, and it becomes a new incarnation, as before. So at most the writes since the last renewal go unnoticed.
2. Otherwise the state says that the server did not stop cleanly, since a process acknowledges nothing before the coordinators have accepted a counter that it saved with that flag. The server then [verifies](verification.md) its store and withholds its filter's coverage. It does so after every loss of power, damaged or not.

What remains is the documented limit of snapshots: a write is lost unnoticed if every one of its holders loses it. That now also takes a loss of power on all of them, and on each a separate fault in the last seconds of its log. A common fault, such as disks that ignore flushes, could lose a synced watermark too.

A catalog has no replica and a Raft log no verification, so both keep the second sync.

One flush for both files was rejected. After a loss of power the watermark could be ahead of the log, so it would have to lag by one commit, and would still cost its write.

## A renewal does not wait for a busy disk

A renewal saves the disk's counter and then reports it. If the save takes over a twentieth of `renew_interval`, a server whose counter the coordinators have accepted now reports its last durable counter again. A retried renewal always did. The counter's jump after a start, and the first save after a failed one, are still awaited. A disk that finishes no write for a whole lease stops the renewals, so a stalled server is removed after two leases instead of one.

## `peer.state`

Each peer saved it after every refresh of its table and every policy, with a new file, two syncs and a rename that frees a block. Nothing waits for that save, and a peer with an earlier policy and earlier contacts is one that stopped earlier. Only a new revision is synced now, since it says whom the peer trusts. Everything else overwrites `peer.state.recent` in place, without a sync. It has a checksum of its own and one of the state that it supersedes, so a torn one, or one that an earlier release has left behind, is ignored.

## What one commit costs the disk

A program that appends 400 B and syncs, with one file for each writer, on 3 cores beside other work (2 s each):

| File system, writers | Commit | Commits/s | CPU, µs |
|---|---|---|---|
| ext4 without a journal, 200 | append, and a synced watermark | 12,700 | 148 |
| | append | 20,100 | 98 |
| | overwrite | 25,400 | 78 |
| | overwrite with `O_DIRECT` and `O_DSYNC` | 38,100 | 54 |
| ext4 with a journal on a loop device, 14 | append | 4,700; 6,500 | 126; 106 |
| | overwrite | 16,600; 16,100 | 55; 54 |

The floor is one write and one flush. An append changes the file's size, so it also commits the file system's journal. Without a journal, ext4 writes the inode for its modification time in any case.

**Record stores now reuse their logs,** which makes a commit an overwrite once the store has flushed two memtables. That takes up to 8 MB of disk for each store, which is why it [was off](store-layout.md#disk). Direct writes would need a log of our own, and were not built.

**A sync gives up its processor.** A Go system call keeps its processor until the runtime's monitor thread takes it, and each such event makes that thread poll every 20 µs. It took 8% of all CPU time in a small `scale.json`, and 12.8% of the servers' in calls of 5 ids. With the hint that gVisor uses, the latter fell to 7.2% (one profile each). On a single core, reads no longer wait for the monitor either.

## Compactions

On real machines a server wrote 8 bytes for each that it kept, and flushes, compactions and their I/O took about a seventh of the cores during bulk writes. `BenchmarkFill` writes 600,000 entries in requests of 100. The log takes 158 B a copy and the flushes 167 B. These are the compactions, in bytes a copy, with a last one to a single level:

| Sublevels in level 0 | Base level | Memtable | Compacted |
|---|---|---|---|
| 4 (before) | 8 MB | 2 MB | 782 to 815 |
| 4 | 16 MB, levels grow by 4 | 2 MB | 703 |
| 8 | 16 MB, levels grow by 4 | 2 MB | 650 |
| 8 | 32 MB | 2 MB | 634 |
| 8 | 256 MB | 2 MB | 736 |
| 12 | 256 MB | 2 MB | 470 |
| 16 (chosen) | 256 MB | 2 MB | 408 |
| 24 | 256 MB | 2 MB | 346 |
| 8 | 256 MB | 4 MB, which costs 8 MB of memory a server | 409 |

An [earlier estimate](entry-index.md#not-built) had dismissed a deeper level 0 and a larger base level. Each alone does gain little. Blocks of 8 kB and no compression gained nothing.

With 16 sublevels a read of 8 keys during the fill took 196 µs instead of 151 to 167. A server that mostly reads should not pay that for good, and one that is being filled should not compact. So the store adds up what its reads have spent on the additional runs, and merges them when that equals the cost of the merge. This replaces the compaction after a bulk load, which every joiner paid when it could least afford it.

The price is free space: a compaction now rewrites the whole base level at once, so it needs as much space as the store has, up to about 500 MB, instead of 32 MB.

With less, the merge filled the disk and failed the store, and started again after each reopening. A record store now postpones a merge whose output may not fit. Pebble's scheduler is not told a compaction's size, so the estimate is the whole store without its deleted rows. That also postpones some merges that would fit. Smaller merges were rejected: the tables of level 0 already span the whole store when the space runs out.

A real server with 600,000 ids had 85 MB left, and got more ids, in one run each:

| More ids | Before | Now |
|---|---|---|
| 170,000 | ready, with 130 tables | ready, with 172 tables, and 80 within 5 s of getting space |
| 300,000, which fill the disk | no lease in either keyspace, and 32,768 ids unconfirmed | ready and all stored, with 1 MB left and some failed writes in its log |

## The index's chunks

A full server had 85 MB of live heap in 118 MB of spans. Each chunk of the index grew to the allocator's next size class when it was full, so all chunks moved through the classes together and left partly used spans behind. They now all have one capacity. When one is full, 12 neighbors share their elements, and gain a chunk only when they are 97% full.

| | Before | After |
|---|---|---|
| `BenchmarkInsert`, ns an element (three alternating runs) | 752 to 1,034 | 439 to 476 |
| its allocations, bytes an element | 268 | 26 |
| spans in use on a full server after bulk announces, MB (one run) | 118 | 104 |

Most of the remaining 20 MB of unused span space is the filter's blocks, which still grow through the size classes.

The duplicate check of a new entry now looks at the provider's own keys first. Those are adjacent, so a request misses the caches a few times instead of once for each entry. That change was not timed by itself.

## Results

**`scale.json` at full size,** on 32 idle cores and one ext4 disk, in three alternating runs. `ec911485` has the changes above except those of the index, and other work on the CPU time. No run had a wrong answer.

| | `9970e67` | `ec911485` |
|---|---|---|
| lookups answered, % | 40.2, 54.1, 9.4 | 99.995, 99.994, 99.827 |
| ids `STORED`, thousands | 29, 56, 19 | 411, 410, 415 |
| the disk's flushes, thousands | 877, 901, 616 | 679, 687, 701 |

The third new run misses 99.9%, and its cause is not traced. That commit had a fault in its socket pollers, which was fixed later. The host withheld CPU time from the first and third runs of `9970e67`. For comparison, one run of `f01beafe` on tmpfs answered 99.96%.

**`BenchmarkAnnounce`** with 60,000 ids, in µs of the servers and the provider for each copy. These are three alternating runs on 3 cores of a machine whose other cores were busy, and a test shared the cores with the second run on full stores. `b65c1a5d` also has other changes to the transport, the filter and the provider.

| Stage | `9970e67`, empty | `b65c1a5d`, empty | `b65c1a5d`, full | Target |
|---|---|---|---|---|
| bulk | 28.9, 28.7, 30.1 | 10.5, 9.9, 9.4 | 15.3, 14.8, 15.1 | 15 |
| bulk of an old provider | 31.3, 32.7, 28.7 | 10.6, 10.3, 10.3 | 15.3, 16.5, 16.7 | 15 |
| calls of 5 ids | 331, 275, 284 | 290, 258, 242 | 249, 289, 334 | 240 |
| resident MB; peak | 66 to 67 | 67 | 164 to 168; 196 to 204 | 160 |

Small calls are cheaper than at `9970e67` in each pair of runs, in spite of the intent. They miss their target, and so do full stores, narrowly.

**Syncs by cause.** The lab counts them in each usage sample. One of 128 machines in `scale-production.json`, with 14 servers and 142 clients, made about 408,000: 382,000 for the logs of record stores, 19,000 for their other files, 6,300 for catalogs and 544 for state files.

## What stands in the way

- **Small calls** have a flat profile: the log's write and sync 20%, the store's own work 22%, the scheduler and its monitor 13%, one lease's signature 7%, and most of the rest is packets. All but the signature is paid twice, for the intent and for the claim. The floor of this protocol is two syncs a small write, and it is reached.
- **Full stores** cost 5 µs more than empty ones, and the garbage collector takes 22% of their time. A copy allocates about 1.6 kB by estimate, mostly in decoded entries and records, and each collection visits every block of the filter.
- **On real machines** a bulk request's seeks for its provider's leases and usage take 1.8% of the cores, and the memtable's skip list 2.2%. A filter of the providers in memory would save the first.

| Not built | Why |
|---|---|
| An intent without a sync | After a loss of power on all replicas, a claim could be served whose entry is in no majority of the filters. |
| A renewal's counter that rides on the next write | It would save up to 1,050 syncs a second in `scale.json`, of about 5,000. But the counter would then precede writes of the same interval, so a rollback could go unnoticed for longer. |
| Fewer syncs to create a database | A store takes about 18 and a catalog about 24, once. |
| A smaller compaction when the disk is nearly full | A merge for reads is skipped without room. The one at 16 sublevels is not, so a store then fails as on a full disk. See below. |

**A nearly full disk,** in one run of 8 real servers, of which one had 100 MB for its stores. That server began to fail at 65 MB, when a merge did not fit. It then reopened its store and failed the merge again and again, which took 0.45 cores and let few writes through, and it became unready. All 560,000 ids were `STORED`, and 5,900 lookups had the right answer. Within 5 s of getting more space it was ready and had every entry. Postponing a merge that cannot fit would let it use the whole disk, and would end that loop.
