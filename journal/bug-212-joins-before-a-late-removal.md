# Bug 212: joins before a late removal end the hold of a listing quorum

State: fixed

**Found by** a model that tested the latest fixes of holds, on real processes (`joins_before_late_removal.py --restart --restart`, 4 of 4 runs; it passes without the joins, or without the restarts).

**How it showed.** 9 of 17 servers were cut off, 3 joined the other side, and two coordinator restarts delayed the removal of the 9. Their hold ended at H. They then took a new record, never `STORED`, which was `NOT_FOUND` until the heal.

**Cause.** The leader assumes that a suspect's last view is at most an expiry window older than its removal, but each election restarts the leases. So it counted joiners that the 9 had never seen, and a quorum of 11 instead of 9.

**Fix.** A suspect's hold lasts while it may be in a listing quorum of any view since its last reported one. The first fix took every view since its join, and caused [bug 213](bug-213-election-extends-a-hold.md), which has the present rule and its cost.

**Tests.** `TestHoldOfAListingQuorumOutlastsJoinsBeforeALateRemoval` fails without the fix. `TestHoldOfThreeCrashesEndsAtTheHorizonAfterAnElection` bounds its cost. The script and its control pass.
