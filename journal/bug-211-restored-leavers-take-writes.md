# Bug 211: restored servers that had left take writes beyond a split

State: fixed for files; tried and failed for snapshots

**Found by** a model that tested the latest fixes of holds, on real processes (`leavers_pass_listing_check.py --restore --cut`, 2 of 2 runs; it passes without the restore).

**How it showed.** Of 17 servers, 6 stopped gracefully, were restored from backups taken while they ran, and restarted beyond a split with 3 suspects. After H, all 9 took a new record, which was never `STORED`. It was `NOT_FOUND` until the heal. Servers that left on `e1c6e05` showed the same without a restore.

**Cause.** The fixes of [bug 180](bug-180-writes-after-a-leave.md) and [bug 205](bug-205-leavers-pass-a-listing-check.md) rely on a flag on the server's own disk. Without it the 9 pass a listing check, while the coordinators count only the 3 suspects.

**Fix.** For new records, a listing check counts only processes whose disks the coordinators have accepted. Such a server has not left, so the coordinators count it too. The others mark their replies with an optional extension.

**Tests.** `TestRecordOnRestoredServersThatHadLeftIsNotMissing` fails without the fix, and so does the quorum model's `TestEverySuspectThatTakesNewRecordsIsHeld` if restored servers count. The script and its control pass.

**Cost.** If half of a key's replicas are down or have restarted during a coordinator outage, they take no new record until it ends. It would have been `UNCONFIRMED`, and its provider retries. Graceful restarts had this cost already.

**Restored files** are [detected by a marker](restore-detection.md). The server is then a new incarnation without a view, which renews nothing (`TestLeaversThatAreRestoredFromFilesRenewNothingBeyondASplit`).

**What is left.** After a snapshot of a block device, such servers still renew the records that they hold. Those renewals are never `STORED`, and after the hold the other side reports `NOT_FOUND`. `TestRenewalOnRestoredServersThatHadLeftIsNotMissing` is expected to fail.

The same rule for renewals was tried. It passes that test, but brings back [bug 148](bug-148-writes-refused-in-an-outage.md): in `TestRecordsAreRenewedOnEverySurvivorOfAnOutage`, `STORED` records of running providers expired on 11 and on 14 restarted servers. That bug takes fewer faults and loses records, and here the reader would still get `NOT_FOUND`, since the record would have expired. So the attempt was undone.

No rule prevents both:

- A backup of a running server is the disk that a crash leaves. So the far side has the same disks and messages as servers that restart in an outage, and must renew as they do.
- The coordinators receive the same messages as when the leavers are gone for good. The case needs no suspect, since 9 restored leavers suffice. To hold their keys, they would have to hold every key whose replicas churn has replaced, without a time limit.

A server of `e1c6e05` makes no listing check at all, and only its upgrade changes that.

**With intents.** The other side does have a filter entry for the key. But it has the same entry for every record whose provider went offline, and the same graceful stops under ordinary churn. [Thin records](thin-records.md) has that variant's cost.
