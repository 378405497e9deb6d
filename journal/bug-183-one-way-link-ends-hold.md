# Bug 183: a one-way link ends the hold of servers that still take writes

State: not reached

**Found by** a model that tested the fixes of stops, holds and recovery, on real processes (`one_way_link_ends_hold.py`, 3 of 3 runs; its control passes).

**How it showed.** 9 of 17 servers and a provider were cut off at once, but the datagrams of one of the 9 reached the coordinator for 12 s more. After H, a new id on all 9, never `STORED`, was `NOT_FOUND` until the split healed.

**Cause.** The ninth server expires later than the others. `hadListingQuorum` counts only suspects that began within one expiry window, so it sees 8, and their hold ends after H. The 9 still pass the listing check among themselves.

**Fix.** None was tried in code. Two were considered:

- Count later expiries too. Then 3 crashes, and 8 ordinary ones in the region within H, hold its keys without a limit. A wider window only moves the bound.
- Count a later expiry, or a member, only if it has never reported a view from after the suspects' removal. A crashed server that ran after that removal has reported one. This is the one to try; the fact must be replicated to outlast a leader, and entries have no field for it.

**Test.** `TestHoldLastsInASplitWhoseListingQuorumHadAOneWayLink`, marked as expected to fail.
