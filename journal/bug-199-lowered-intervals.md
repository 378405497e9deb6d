# Bug 199: a lowered interval left the longer timers running

State: fixed

**Found by** a model that tested the operator's tools, disks and pacing.

**How it showed.** After `probe_interval` went from 1 s to 10 minutes and back, 7 of 9 healthy servers were unready as isolated. After the same change of `heartbeat_interval`, clients left the census, and new-only began at an adoption of 50%.

**Cause.** The checks used the new interval at once, and the timers only after their next run. Repair, refresh and the renewal of leases had the same mistake.

**Fix.** A revision that lowers one of these intervals shortens its timers. A second tester found that the check of the local address follows the network file alone; it now runs at least every 10 s. A provider's timers are [bug 236](bug-236-lowered-probe-interval-delays-provider.md).

**Tests.** `TestLoweredIntervalReplacesARunningLongerOne` and `TestLoweredRenewIntervalAppliesToTheGrantThatBringsIt` fail without the fix, as does `TestLongProbeIntervalOfTheFileDelaysNoAddressCheck`. The tester's `lowered_interval_keeps_timers.py` passes for both keys.

**Cost.** None.
