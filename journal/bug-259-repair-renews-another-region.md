# Bug 259: repair renewed the records of suspects whose hold had ended

State: partly fixed

**Found by** the model that fixed [bug 260](bug-260-sibling-suspects-are-never-cleared.md), by reading and then on real processes (`repair_renews_other_region.py`; its control passes).

**How it showed.** 11 servers of one region, 6 of another and a provider were cut off. After H the 6 were cleared. The provider's records in their region were then `FOUND` beyond the split, and one of 8 was `NOT_FOUND` on the other side. Its renewal had not been `STORED`.

**Cause.** Only a listing quorum and its neighbors were held beyond H. But the quorum takes the provider's leases, and repair passes them to every server of its side.

**Fix.** No suspect of a keyspace is cleared while its suspects include a listing quorum, or within H of a quorum in another region. Coordinators cannot tell which suspects share a side. A quorum of the same region counts for H too, unless 3 of it are known to have returned with their disks. A first version lacked that, and a model that tested it got `NOT_FOUND` after one returned with an empty disk (`returned_quorum.py --reverse --one --wipe`).

**Tests.** `TestListingQuorumProlongsTheHoldsOfOtherRegions`, `TestLaterListingQuorumProlongsAHoldUnlessThreeDisksReturn` and `TestLaterListingQuorumProlongsAHoldOfItsRegionUntilItReturns` fail without the fix. `TestDeclaredListingQuorumProlongsNoHoldOfAnotherRegion` bounds its cost. The script and its control pass.

**Cost**, by reading. After 11 neighbors crash, all holds of the keyspace last until those are declared crashed, so the holds that churn causes accumulate. So they do beside the three suspects of [bug 213](bug-213-election-extends-a-hold.md). A split of 11 neighbors that heals restarts H for the suspects of other regions. The leader scans the history in each epoch in which a hold may end.

**Limit.** A quorum of a suspect's own region that had reported its removal, and of which 3 disks have returned within H, does not prolong its hold, as bug 213 requires. That relies on repair having given those disks the suspect's records. By reasoning it may not have if they met on a side with over 20 servers. This was not tested.

**Test of what remains.** None. The limit follows from reasoning, and has not been reproduced.
