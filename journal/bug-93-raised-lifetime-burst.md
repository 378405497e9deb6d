# Bug 93: a raised lifetime renewed whole catalogs at once

State: fixed

**Found by** a model that tested the operator's tools.

**How it showed.** After `record_lifetime` was doubled, every provider renewed all its ids at once.

**Cause.** A lease was due when `record_lifetime` − `reannounce_interval` of it was left, by the new values. Every earlier lease had less.

**Fix.** Leases from before a rise keep their earlier deadline, also for the status. The provider state has that deadline in an extension until they have expired.

**Tests.** `TestRaisedLifetimeKeepsTheRenewalPaced`: 90 of 90 servers got a renewal within 13 s before, and at most half may now. The tester's `raised_lifetime_renews_unpaced.py` passes, with and without the trigger.

**Cost.** The longer outage is safe only after one renewal. For one former lifetime after a rise, a provider's catalog does not open in e1c6e05.
