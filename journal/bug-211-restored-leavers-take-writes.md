# Bug 211: restored servers that had left take writes beyond a split

State: not reached

**Found by** a model that tested the latest fixes of holds, on real processes (`leavers_pass_listing_check.py --restore --cut`, 2 of 2 runs; it passes without the restore).

**How it showed.** Of 17 servers, 6 stopped gracefully, were restored from backups taken while they ran, and restarted beyond a split with 3 suspects. After H, all 9 took a new record, which was never `STORED`. It was `NOT_FOUND` until the heal. Servers that left on `e1c6e05` showed the same without a restore.

**Cause.** The fixes of [bug 180](bug-180-writes-after-a-leave.md) and [bug 205](bug-205-leavers-pass-a-listing-check.md) rely on a flag on the server's own disk. Without it the 9 pass a listing check, while the coordinators count only the 3 suspects.

**Fix.** None was tried. Coordinators could count departures towards a listing quorum, but a planned shrink would then hold keys until `declare-crashed`.

**Test.** `TestRecordOnRestoredServersThatHadLeftIsNotMissing` is expected to fail.
