# Bug 432: a truncated table under a running server started no repair

State: fixed

**Found by** a model that tested the fix of [bug 362](bug-362-unreadable-block.md) on real processes.

**How it showed.** A table was truncated, or its properties corrupted, while its server ran. The server stayed ready but expired nothing, and once lost its lease for good.

**Cause.** Only Pebble's corruption event and a bad block marked the store. A short read is a plain `EOF`, and Pebble reads properties without that event.

**Fix.** The first error of any transaction or compaction marks a record store if it shows corruption, a short file or a bad block.

The same tester saw a salvage join the two ends of a log's batch across a zeroed block. A run of zeros that is longer than padding now ends the batch.

**Tests.** `TestTruncatedTableOfARunningStoreIsDamage` and `TestZeroedBlockOfALogEndsItsBatch` fail without the fixes.

**Cost.** None.
