# The stores

The stores need two backends (simulation and disk), reads of durable data only, errors instead of crashes on a full disk, and 300 idle instances per process. All figures come from a shared 32-vCPU virtual machine that other tests were loading. Options marked "not built" were rejected by reasoning or by reading Pebble v2.1.7's source, not by measurement.

`store-layout.md` has what later replaced the lease cache, the expiry rows and the shared block cache.

## One logic over a key-value interface

`schema` has all the logic, and `kv.Database` has two methods. Simulations therefore run the code that production runs. The memory backend is a copy-on-write B-tree, which gives snapshots and `Clone` in constant time.

## Durable reads

Pebble publishes a batch before its log sync ends.

| Option | Result |
|---|---|
| Hold the write lock through the sync, and lock readers out | Not built: no shared syncs, and reads wait. |
| A read waits for the syncs in flight | Not built: under write load every lookup pays up to one fsync. |
| Take a snapshot after each batch and publish it after the sync | Chosen. Reads never wait. |

Writers apply under a mutex with `ApplyNoSyncWait` and wait outside it. One writer needs 0.75–0.85 ms per single-record `Put`; 32 writers need 0.16 ms. A test blocks the sync and counts 2 syncs for 5 `Put`s.

## I/O errors

Wrong guess: that `SyncWait` returning the error, plus a logger whose `Fatalf` does not exit, would be enough. Pebble also panics with its commit mutex held when it rotates or writes a failed log, calls `Fatalf` from background goroutines for the manifest, and retries a failed flush without a pause.

| Option | Result |
|---|---|
| Recover from the panics | Not built: locks stay held, so `Close` hangs. |
| Block the failing file operation forever | Not built: leaks goroutines and can block readers. |
| A file system that records the first error, reports success and discards all later changes | Chosen. The files are as after a crash, and `Close` works. |

The test fails each write operation in turn, from `Open` through flushes, and reopens both the files and a crash clone of them. At first a store then stayed failed until the peer restarted, so a server never came back when space was freed.

It now reopens beneath the `kv.Database` interface, while no transaction runs. The layers above needed one change: a failed update can prove durable, so the entry count is copied from its row instead of summed. The lease cache is keyed by digest, and the summary cache invalidates for failed writes too. Two restrictions keep this safe. Only a lack of space is retried, because a corrupt table would fail again after each reopening while the server kept its lease. And the reopened database must have reached Pebble's sequence number of the last durable update: an operator who frees space by deleting the log would otherwise leave a server that vouches for records it has lost, with no restart at which the coordinators could notice.

## Leases

A provider that announces in small batches has thousands of leases, and a cache that lasts one scan would decode them all for each lookup. The cache therefore outlives scans. It is keyed by the XOR of the lease digests, which is stored in the provider's row, so it needs no invalidation and is right for any snapshot or aborted update. A generation counter (not built) would repeat values after a provider's row is deleted.

The cached form maps serial ranges to their longest lease. A lease that wins no range is dropped, which also removes leases that only several others dominate together. With 5,000 leases, a lookup takes 12 µs and one more lease 2.9 ms, fsync included. That rebuild is linear; a persistent tree would remove it, if it ever matters.

## Expiry

Deleting entries first and leases last can strand an entry that a concurrent `Put` adds under an expired lease. So leases go first, with a durable flag, and each batch of entries is checked again under the write lock. A provider's row has its earliest expiry: with 700,000 entries of 1,000 providers and nothing due, `Expire` takes 0.7 ms, against 1.8 s for a scan.

## Catalog index

`Add` knows no scheme, and the old binary lacks v2. A "stale" mark (not built) would rebuild the index after each addition that precedes the first scan, at 6.9 µs per item. Items are numbered instead, and each index has a cursor. Building, catching up and resuming after a crash are then the same loop. The index repeats the item, so a scan needs no lookup (1.6 µs per item), at the price of one more copy per scheme.

Sorting the items of an `Add` by multihash, alternately with the unsorted version, for the whole catalog benchmark. The load average was 130–240, so wall times (35–135 s) say nothing, and these are CPU seconds:

| Version | User | System |
|---|---|---|
| unsorted | 42.1, 41.9, 51.4 | 14.3, 14.7, 18.0 |
| sorted | 38.3, 38.1, 42.4 | 12.0, 16.1, 15.0 |

That is about 10% of user time. The catalog figures in `docs/storage.md` were taken before this change, on a quieter machine.

## Idle footprint

Pebble's defaults give each database a block cache, a file cache with goroutines, a disk-health ticker, a 100 ms compaction ticker and a preallocated log of 110% of the memtable. With these shared or removed, a store has 2 goroutines, 8 descriptors and 235 kB of heap. They were not measured one by one. Creating a store takes 34 ms. Memtables are charged to the shared block cache, so 300 new stores take 75 of its 128 MiB.

## Headroom

An entry takes 211 B in v2, of which 112 B are incompressible (position, tag, signature); the provider index repeats the position. A truncated position there would save about 24 B, but a writer chooses v2 positions and could make them collide.

A random lookup takes 75 µs and a full scan 2.6 µs per record. A profile of the three read benchmarks has no single hot spot: about 30% is reading blocks, 16% finding leases and 10% decoding. Writing a record in a large batch (14–17 µs) and scanning one provider (12–15 µs per record, one random lookup each) are the costs to attack next. Not tried: other block sizes, no compression, a larger memtable, and a provider index that contains the entry.
