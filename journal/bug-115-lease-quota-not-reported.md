# Bug 115: servers at `max_lease_bytes` were shown as healthy

State: fixed

**Found by** a tester (a model) of the status page, in a browser.

**How it showed.** With 8 of 12 servers at the quota every announce failed, and the page said that all ranges were healthy.

**Cause.** `IsFull` checked only `max_entries`.

**Fix.** A store is also full at 99% of the announces' part of the lease quota, or while it has at least the size at which it refused a lease, if that is over half of that part.

**Tests.** `TestStoreAtItsLeaseQuotaIsReportedFull` fails without the fix. There is no script, and I did not open the page again.

**Cost.** None.
