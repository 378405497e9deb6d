# Bug 236: a provider kept waiting for a former, longer probe interval

State: fixed

**Found by** a model that tested the clients and connectors, on real processes (`lowered_probe_delays_address.py`, 2 of 2 runs).

**How it showed.** A provider changed its address while `probe_interval` was 10 minutes, and again after it was back at 1 s. Its records still had a former address 60 s later.

**Cause.** The fix of [bug 199](bug-199-lowered-intervals.md) left out the provider's timers, and new work joins the retry that is already scheduled.

**Fix.** A revision that lowers `probe_interval` shortens the waits of the backlog, the rotations, their lease retries, the final leases, the check of the catalog and the saving of the state.

**Tests.** `TestLoweredProbeIntervalShortensTheWaitOfAnAddressChange` fails without the fix. The script passes, as does its control.

**Cost.** Such a revision also ends a running backoff.
