# The index in memory, and cheaper writes

**Problem.** At `9970e67` a bulk copy cost 32 µs in empty stores and 60 µs in full ones, and a request of 5 copies 370 µs each. Profiles showed four causes:

- Holders verified every claim: 13 µs a copy.
- Each entry had a second row, by provider, and a read that looked for a duplicate.
- Every scan sought and decoded the lease of each small provider: 14 µs an entry.
- The summary tree cached those scans in 40 MB of pointers, which the collector then traced.

The key filter was about to add two more writes to each copy.

Unless marked idle, the figures below are single runs on 3 cores of a 32-core AMD EPYC whose other cores were saturated. There the same binary measured 12 and 24 µs in consecutive runs, so they show only large differences.

## The index

[Storage](../docs/storage.md#the-index-in-memory) has the layout. The options were judged by their memory and their worst case, and only the chosen ones were built.

| Question | Options | Decision |
|---|---|---|
| How does an entry find its lease? | A table of serial spans makes a renewal touch no entry. But a fragmented lease has 128 spans, of which a production server uses one, so it takes up to 2 kB an entry. | Each entry names its lease. Memory follows the entries alone, and a scan needs no search. A renewal visits the provider's entries, as its digest does anyway. |
| How does a renewal find a provider's entries? | A scan of all takes about 3 ms, too much for 50,000 small providers. A second array by serial takes 12 B an entry. | A second array of 8 B, by a hash of the provider and the offset. A provider with a 32nd of the entries is left out of it, since a scan is then faster. That saves 5 MB. |
| When does a write enter the index? | Before its fsync, a digest could vouch for an entry that a crash then loses. | After it, in the order of the updates. The duplicate check also reads the pending changes. |
| What follows a failed write? | A rebuild takes a second, and a full disk would cause one each second. | The change stays pending until the database's update number shows whether it survived. |
| Is an equal fingerprint a duplicate? | In v2 a member can put a valid claim at any position, and so at one with the same offset. | Memory decides only misses. After a hit the rows decide, so no collision can drop a record. |

A renewal's digest now covers 64 bits of each position instead of 256. A faulty member can therefore make a holder that lacks a record acknowledge its renewal, by planting the claim at another position with the same offset. Repair still copies the true record, whose fingerprint differs. The provider misses the loss only if every true copy is gone.

## Signatures

A holder checks the leases of a provider's own request, unless it has them, and one claim in 64. A provider whose sample fails gets all its claims checked. I first planned 16 samples for every request, but a request of 5 would then have saved nothing. A miss harms only that provider: the request is authenticated, and readers verify. Requests of members are still verified whole.

## The key filter as a log

The first version had a row for each key, which an announce wrote twice. Memory holds the whole filter and its merge is a maximum, so the rows need no order. An update now appends one row, which also made a table of the writes in flight unnecessary. The expiry's cutoff is stored with its row number: a clock that was ahead would otherwise drop later entries at the next start.

## What each change gained

| Change | Before | After |
|---|---|---|
| Index, blind writes and one row an entry: bulk copy into empty stores, before intents | 31–33 µs, on another machine | 31 µs on the saturated one |
| Sampling, the same benchmark | 31 µs | 12 µs |
| Scan of the index | 14 µs an entry | 0.007 µs with 10 providers |
| Interpolation in sorted chunks, and one search for each change of the filter | about 6 µs of searches a copy | about 3 µs |
| Building the index by provider, and replaying the filter in sorted batches: opening a full store | 2.7 s | 1.6 s |
| Read of one key after three turnovers, over that before them | 2.2 | 1.25 with the lease's digest in the index |
| Read of 8 keys, likewise | 3.2 with the index | 1.1 with leases that stay packed |

The last row corrected a wrong guess. I had taken the seek for the cost of a fragmented lease, but unpacking its 128 ranges and packing them again for the reply cost more. An unpacked lease also takes 2.3 kB, so the cache held few.

| Change | Before | After |
|---|---|---|
| Counters, and the last lease rows, kept between updates: reads of Pebble in calls of 5 | 39 µs a copy, beside the summaries | 4 µs |
| Collecting after 10% of growth instead of 30%, 4 MiB less of block caches, and the smaller provider array: a starting full server | about 215 MB, with the first version of the comparison's inventories | about 170 MB |

## Result

[Performance](../docs/performance.md#bulk-announces) has three runs on an idle machine, alternating with `9970e67`. Bulk copies into empty stores meet the target of 15 µs. The third run of the new commit waited 57 s for its host's processors, and gave the worst figure of each stage in full stores.

- **Full stores** take 17 to 18 µs in the other two runs. Here, a profile showed the filter, the collector and the index as the difference from empty ones.
- **Calls of 5** are 1.1 to 1.7 times as costly as before. I had expected the store's savings to pay for the intent. But of 326 µs on the servers, the scheduler takes 82, the log 48, the watermark 40 and the transport 49, and the intent doubles each. The runtime's monitor thread, which polls during every fsync, is half of the scheduler's part.
- **Memory** is 172 to 177 MB against a target of 160. About 100 MB are live: the filter 35, the index 45 and Pebble 14. The binary maps 26 and the runtime's tables 10. The rest is garbage and partly used spans.

With 3 server processes, withdrawing a random half of 500,000 ids took the servers from 0.30 to 0.42 ms for a found lookup, and from 0.20 to 0.37 ms for an absent one (one run). That is within the target of twice, but only one turnover was run.

Untried remedies are a provider that gathers its small calls, and a filter of 5 or 6 bytes a key.

## Not built

| Option | Why not |
|---|---|
| Pebble's ingestion of tables for joins | A sorted join writes each byte 3.6 times, of which ingestion would save 2.6, or about 2 µs a copy. But an ingested table is outside the numbered updates. The watermark would not notice its loss, and the clean-up of unfinished tables could delete it. Joins use large sorted batches instead, which skip the memtable. |
| Other sizes of Pebble's levels | Random writes into a full store are rewritten 4.6 times. On paper, a larger base level or a deeper level 0 gives 5 to 7. |
| One fsync for an update | The second is that of the [watermark](bug-13-restored-disks.md), without which a log that is lost with the power goes unnoticed. |
| Unverified conversions | A faulty bridge could then store invalid claims under another provider's lease. |
