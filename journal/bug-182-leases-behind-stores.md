# Bug 182: a fragmented catalog's renewals waited behind new records

State: fixed

**Found by** a model that tested the fixes of renewal and of leaks.

**How it showed.** A provider with `max_announce_rate=100000` and a lifetime of 40 s withdrew every other of 6,000 ids, and ran 8 calls of 1,100 new ones. Its `STORED` ids were `NOT_FOUND` for over 40 s, with no fault.

**Cause.** A lease with many serial ranges is too large to bypass the throttle, whose one queue held a `Store` for each server and call.

**Fix.** Requests with only leases have a queue and a clock of their own. Their bytes postpone `Store`s, but not the reverse, so the rate still bounds the sum.

**Tests.** `TestLeasesOfAFragmentedCatalogWaitBehindNoStore` fails without the fix. The tester's `scattered_leases_wait.py` passes.

**Cost.** New records wait for such renewals.
