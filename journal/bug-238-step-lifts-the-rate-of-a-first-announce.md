# Bug 238: the step to new-only lifted the rate limit of a first announce

State: tried and failed

**Found by** a model that tested the fix of [bug 202](bug-202-fill-slower-than-the-leases.md), which caused it, on real processes (`step_lifts_rate_without_fill.py`).

**How it showed.** A new provider began to announce 40,000 ids in prefer-new, with a `max_announce_rate` of 50 kB/s. From the step it sent 2.0 to 3.6 MB/s, although v2 lacked no `STORED` id.

**Cause.** A page defers the ids of a long transfer with its own confirmed expiry, even if they were never stored. The fill's deadline covered every serial at the step, so they counted as stored ids that v2 lacked.

A model that tested the later fixes found a worse case. That expiry stays at the first deferral, and the fix of [bug 239](bug-239-failed-renewal-postpones-a-fill.md) uses it. So an announce that has lasted a `record_lifetime` loses its limit altogether, with peaks of 3.9 to 6.3 MB/s. Its status also says `is_at_risk`.

**Tried and undone.** `1dc1361` left out the serials after the last announce that did not require v2. In the simulator, an announce that spanned both steps then lost 31 of 48 ids that had been `FOUND`, which is worse than a burst. That model showed it on real processes too. `TestRecordsOfAnAnnounceThatSpansBothStepsStayFindable` fails with that rule.

Ignoring the expiry of deferred ids passes the worse case's test. It was not kept, because nothing yet shows that no such id lapses.

**Tests.** `TestMaxAnnounceRateHoldsForAFirstAnnounceAtNewOnly`, `TestMaxAnnounceRateHoldsForARestartedFirstAnnounceAtNewOnly` and `TestDeferredIDsWithRenewedLeasesDoNotRemoveTheRateLimit` are expected to fail.
