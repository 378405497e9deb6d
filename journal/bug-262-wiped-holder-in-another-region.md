# Bug 262: a wiped holder did not count after its region had split

State: fixed

**Found by** a model that tested networks with several regions, on real processes (`hold_across_region_split.py 3 join,1,wipe_holder`, and with `1` for `3`; 2 of 2 runs each, and their controls pass).

**How it showed.** The 3 holders of a record that was never `STORED` were cut off, and joins split their region. One returned with an empty disk before its removal. The record was `NOT_FOUND` from the removal of the others until the heal.

**Cause.** The fix of [bug 138](bug-138-wiped-suspect-ends-hold.md) assumed one region, twice. The leader sought replaced disks only in the present region of a loss. A server with a gap recognized one only in its own view.

**Fix.** The leader searches the loss's former region. In a past view with a suspect, coordinators mark the replaced disks too, so servers need no change.

**Tests.** `TestWipedHolderCountsInAHoldAfterARegionSplit` fails without the fix. Both scripts and their controls pass.

**Cost.** That of bug 138, now also across regions.
