# Bug 94: the first call after a lowered lifetime stored nothing

State: fixed

**Found by** a model that tested clients.

**How it showed.** After `record_lifetime` was lowered, the README's Go example returned `UNCONFIRMED` on a healthy network.

**Cause.** It signed with the network file's lifetime, and resent that lease after the first reply had brought the revision.

**Fix.** Any write stops when servers would refuse its leases, signs the same serials again, and goes on, up to 3 times. The result has the new expiry.

**Tests.** `TestFirstCallAfterALoweredLifetimeIsStored`. The tester's `provide_after_lifetime_change.py` passes, with and without the trigger.

**Cost.** Such a lease is 1/48 of the interval shorter than a new one, so that it extends no withdrawn id.
