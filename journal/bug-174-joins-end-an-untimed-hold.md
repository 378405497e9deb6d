# Bug 174: joins ended the hold of suspects that still took writes

State: fixed

**Found by** a model that tested holds and recovery, on real processes (`joins_end_hold_of_listing_quorum.py`).

**How it showed.** 9 of 16 servers were cut off, and 2 joined the others. A record that the 9 took after H was `NOT_FOUND`.

**Cause.** The fix of [bug 2](bug-2-hold-ends-at-write-grace.md) computed the listing quorum from the present members, but the far side uses its last view.

**Fix.** The count is of the servers that were members throughout the expiry window before the removal. Once that history is pruned the count can only fall, which prolongs a hold.

**Test.** `TestJoinsDoNotEndTheHoldOfSuspectsThatCanTakeWrites`.

**Cost.** After a split of 11 or more neighbors has healed, 3 of them that never return can stay suspects until `declare-crashed`, if churn has replaced the other members of that time.
