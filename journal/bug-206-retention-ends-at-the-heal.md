# Bug 206: a retention ended before the records from beyond a split had expired

State: fixed

**Found by** a model that tested client histories, on real processes (`far_side_lease_blocks_join.py`, 2 of 2 runs).

**How it showed.** `record_lifetime` was lowered during a split of 9 of 17 servers, which took an id under the former lifetime just before the heal. Once the retention had ended, a new server stayed unready for 33 s instead of 4 s.

**Cause.** The fix of [bug 184](bug-184-lowered-lifetime-in-a-split.md) kept the retention only until the suspects returned. Copies then refused their leases, as in [bug 78](bug-78-long-lease-blocks-copies.md). It also missed servers that were removed long after the revision, because nothing expires while over two thirds are silent.

**Fix.** A suspect counts for H after its return. A listing quorum counts whenever it was removed. No retention ends while expiries are postponed, or within an expiry window after that.

**Tests.** `TestRecordWithTheFormerLifetimeIsFoundAfterTheSplitHeals` and `TestRetentionLastsForServersThatAreRemovedLongAfterTheRevision` fail without the fix. The script passes.

**Cost.** Former values stay in force for up to H longer after a split.
