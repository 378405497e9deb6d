# Bug 338: repair brought no withdrawal to a full server

State: fixed

**Found by** a tester, which is a model, at `6739bd8b`.

**How it showed.** A server at `max_entries` missed 5 withdrawals. After 8 repair intervals, streamed lookups still returned those records.

**Cause.** Each repair session ended at the first page that the quota refused, so it never reached the later keys. At `max_lease_bytes` even the leases of that page were dropped.

**Fix.** After a refusal the session goes on, takes only leases, and fails at its end. If the leases of a repair do not fit, the store still takes those that replace stored ones. Leases of entries that it lacks cannot use the room of renewals.

**Tests.** `TestRepairBringsWithdrawalsToAFullStore`, for both quotas, and `TestRefusedRepairStillRenewsStoredEntries` fail without the fix.

**Cost.** Each session of a full server downloads the records that it lacks, within the budget for background work, and discards them without verifying their claims. A request for leases alone would save that, but needs a new message.
