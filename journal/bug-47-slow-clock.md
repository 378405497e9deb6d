# Bug 47: expired leases were confirmed

State: fixed

**Found by** a model that tested providers. One that checked client histories showed it with right clocks, in a call that outlasted `record_lifetime`.

**How it showed.** A provider whose clock was 3 days behind got `STORED` for records that no reader found, and no warning.

**Cause.** Nobody checked an expiry from below. A clock that is behind by less than the lifetime also made records lapse before their renewal.

**Fix.** A provider's time is at least the median of the servers' clocks less ε, once F+1 have answered, and a write signs again when that changes. A record whose lease has expired is unconfirmed. Servers refuse an expired `Extend`, and acknowledge no expired `Store`, which covers providers of earlier releases.

Refusing that `Store` was tried first. A page that took longer than the lifetime then never arrived, so servers keep its entries for a later lease.

**Tests.** `TestProviderWithASlowClockKeepsItsRecords`, `TestServersAcknowledgeNoExpiredLease`. The testers' `slow_clock_stored.py` and `expired_lease_stored.py` pass, with and without the trigger.

**Cost.** A provider with a slow clock may renew its catalog at each start, because its schedule is limited before it knows the servers' time.
