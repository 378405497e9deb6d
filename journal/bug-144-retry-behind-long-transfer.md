# Bug 144: renewals and new addresses waited for a resumed announce

State: fixed

**Found by** a tester (a model) of the clients.

**How it showed.** With `max_announce_rate` at 100 kB/s and lifetimes of 48 and 120 s, `STORED` ids became `NOT_FOUND` after a restart during a list of 20,000 ids, and after a link outage during which 16,000 were added. After such a restart, an address change reached no record in 90 s.

**Cause.** The backlog runs one retry at a time, so stored ids waited behind its long transfer. And its ids were [deferred](../docs/announcing.md#flow-control) only once the retry began, so an earlier page sent them all.

**Fix.** A backlog of 1,024 ids or more is deferred while it waits too. During a long transfer, the leases of failed pages are retried by themselves, as are all leases after an address change, or after a restart with a failed renewal.

**Tests.** `TestRestartDuringALongTransferDelaysNoRenewal`, `TestFailedRenewalDoesNotWaitForALongTransfer`, `TestAddressChangeDoesNotWaitForALongTransfer`.

**Cost.** During a long transfer, a page that is not confirmed sends its `Extend` requests at least twice.
