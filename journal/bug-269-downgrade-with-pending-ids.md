# Bug 269: a provider that was downgraded during a retry lost its records

State: fixed

**Found by** a model that tested the clients, on real processes (`downgrade_after_failed_renewal.py`, 2 of 2 runs).

**How it showed.** A provider of 15,000 ids, limited to 12 kB/s, was downgraded in new-only while a failed renewal awaited its retry. 30 of 30 sampled ids were `NOT_FOUND` for over a lifetime of 80 s. In the simulator, a change of addresses or an open stream had the same effect.

**Cause.** The fix of [bug 226](bug-226-downgrade-converts-at-once.md) started no fill for unconverted ids from the first pending serial on, since a retry converts them. That retry had no deadline, and converted all ids before it sent a lease.

**Fix.** The saved state shows whether its schedule of v2 followed conversions. If not, unconverted ids start a fill even if they are pending.

A first version judged by the pending ids' expiry and count instead. A model that tested it showed that an old provider in a long announce then lost its rate limit at an ordinary restart (`old_provider_restarts.py`). `TestMaxAnnounceRateHoldsWhenAnOldProviderRestartsWithUnconvertedIDs` fails with that version.

**Tests.** The three cases of `TestDowngradeWithPendingIDsKeepsStoredRecords` fail without the fix. The script passes, as does its control.

**Cost.** That fill can exceed `max_announce_rate`. An earlier release's state does not show which software wrote it, so run this release's `wayfern` before its `wayfern-v1`.
