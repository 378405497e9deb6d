# Bug 283: a disk that was replaced after two expiries caused no hold

State: fixed

**Found by** a model that checked every removal after [bug 282](bug-282-unprepared-downgrade-ends-a-hold.md).

**How it showed.** Two servers were cut off and expired. A neighbor that had confirmed no spread for them then rejoined with an empty disk, within its lease. Nobody became a suspect, although these 3 may have been the holders of a record.

**Cause.** A replaced disk counted as a loss, but the leader judged the losses only in an epoch with an expiry.

**Fix.** It also judges them in an epoch that replaces a member's disk, so the view that drops the disk has the suspects. Servers that answer a spread as unsupported are no longer exempt from it.

**Tests.** `TestReplacedDiskAfterTwoExpiriesMakesThemSuspects`.
