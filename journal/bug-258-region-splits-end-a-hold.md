# Bug 258: splits of a region ended the hold of a listing quorum

State: fixed

**Found by** a model that tested networks with several regions, on real processes (`two_region_splits_end_hold.py`, 2 of 2 runs; its control passes).

**How it showed.** 11 of 20 servers were cut off, and joins grew the other side to 4 regions. The suspects were cleared at H. They then took 8 records, never `STORED`, which were `NOT_FOUND`.

**Cause.** The leader sought a listing quorum in the parent of a suspect's present region, but the far side uses its last view. It also compared new losses only within their present region, so a part of a quorum could fail to become suspects.

**Fix.** The roster keeps each server's listing prefix: the widest region of the views that have listed it since its last reported one. The hold, the detection of a quorum and the pending losses use it. The past views could not serve, since they are pruned after H.

Snapshots have the prefixes in an optional extension, which earlier releases skip. Without it, a prefix is that of the widest unpruned view, or the parent region if wider. It is the whole keyspace for a suspect whose listing is pruned. A model that tested a first version without that rule got `NOT_FOUND` after a follower had briefly run `3fdd3c1` (`follower_rollback_ends_hold.py`).

**Tests.** `TestRegionSplitsDoNotEndTheHoldOfAListingQuorum`, `TestUnreportedViewOfMergedRegionsCountsInAHold` and `TestListingQuorumIsSuspectedIfItsRegionSplitsBeforeTheRemoval` fail without the fix. The wider search for pending losses has no test of its own. The script and its control pass.

**Cost**, by reading. One byte for each status change in a snapshot, and a few in an entry for each member of a region that has split. A server that was listed with two suspects becomes one if it crashes in another region of their prefix, since it was asked for no spread. Suspects from before the upgrade can have too wide a prefix, so 11 of them in different regions can stay until `declare-crashed`.
