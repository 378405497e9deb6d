# Bug 263: a wiped holder did not count after elections

State: fixed

**Found by** the model that fixed [bug 262](bug-262-wiped-holder-in-another-region.md), by reading, and then on real processes (`wipe_before_late_removal.py`, 1 run).

**How it showed.** Two holders of a record that was never `STORED` were cut off, and the third was wiped. Restarts of the coordinators delayed the removal of the two. They did not become suspects, and the record was `NOT_FOUND`.

**Cause.** A replaced disk counted as a loss for one expiry window, but each election restarts the leases.

**Fix.** It also counts with each lost server that has reported no view since. Those reports are replicated, so an election revives no earlier replacement.

A first version ignored replacements before the lost server's last join, but each renewal of a pending loss is a join. A model that tested the fix showed that on real processes (`wiped_holder.py`), and `TestWipedHolderCountsWithARenewedPendingLoss` fails with it.

**Test.** `TestWipedHolderCountsInAHoldAfterALateRemoval` fails without the fix. `TestReportedWipeMakesNoSuspectAfterAnElection` bounds its cost. The script passes.

**Cost**, by reading. A few bytes in an entry for each neighbor of a replaced disk.
