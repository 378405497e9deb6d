# Bug 355: withdrawals stayed pending for good after v2's last server had left

State: fixed

**Found by** models that tested real processes.

**How it showed.** The provider retried under its last view of v2, and each retry extended the withdrawn entries in v1.

**Cause.** A pending withdrawal had no end, and did not record which keyspaces had confirmed it.

**Fix.** Its row has the keyspaces that have confirmed it, which get no retry. The first failure gives it an expiry, after that of every lease of its id. It ends with the first attempt after that time, by both the local clock and the servers'.

**Tests.** `TestWithdrawalEndsWithItsRecordsIfV2HasDeparted` fails without the fix.

**Cost.** One more write of the row after a failure. The status counts such withdrawals for `record_lifetime`, since a departed server cannot be told from one that is cut off.
