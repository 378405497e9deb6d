# Bug 354: the withdrawal of refused ids never ended

State: fixed

**Found by** models that tested real processes.

**How it showed.** A provider withdrew ids that a quota had refused. The withdrawal stayed pending, each retry extended the withdrawn entries, and the quota stayed full, for other providers too.

**Cause.** In v2 a confirmation needed the entries, which the quota refused again, and a pending withdrawal had no end. Withdrawn entries also counted against the quota.

**Fix.** A confirmation needs only the signed withdrawal, also from servers of the previous release. Lacking entries follow once, as best effort. A withdrawal that is never confirmed [ends with its records](bug-355-withdrawal-waits-for-departed-v2.md). On servers, withdrawn entries have bounds of their own (bug 352).

**Tests.** `TestWithdrawalOfRefusedIDsEnds` fails without the fix.

**Cost.** See [bug 385](bug-385-withdrawal-without-entry-is-not-copied.md).
