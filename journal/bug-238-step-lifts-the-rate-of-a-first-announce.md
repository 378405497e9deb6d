# Bug 238: the step to new-only lifted the rate limit of a first announce

State: fixed

**Found by** a model that tested the fix of [bug 202](bug-202-fill-slower-than-the-leases.md), which caused it, on real processes (`step_lifts_rate_without_fill.py`).

**How it showed.** A new provider began to announce 40,000 ids in prefer-new, with a `max_announce_rate` of 50 kB/s. From the step it sent 2.0 to 3.6 MB/s, although v2 lacked no `STORED` id.

**Cause.** A page defers the ids of a long transfer with its own confirmed expiry, even if they were never stored. The fill's deadline covered every serial at the step, so they counted as stored ids that v2 lacked.

A model that tested the later fixes found a worse case. That expiry stays at the first deferral, and the fix of [bug 239](bug-239-failed-renewal-postpones-a-fill.md) uses it. So an announce that has lasted a `record_lifetime` loses its limit altogether, with peaks of 3.9 to 6.3 MB/s. Its status also says `is_at_risk`.

**Tried and undone.** `1dc1361` left out the serials after the last announce that did not require v2. In the simulator, an announce that spanned both steps then lost 31 of 48 ids that had been `FOUND`, which is worse than a burst. That model showed it on real processes too. `TestRecordsOfAnAnnounceThatSpansBothStepsStayFindable` fails with that rule.

**Fix.** A page defers an id without an expiry if it has renewed whatever was stored of it. That needs all of these:

- A write quorum of at least F+3 replicas acknowledged the leases. At most F of them lack a confirmed record, so 3 holders have the new expiry, which the schedule then records.
- The previous expiry has not passed.
- The keyspace is not being filled, and no [verification lap](bug-240-failed-best-effort-write-starts-no-fill.md) covers the id. So it is not stored in the other keyspace alone.

An id that an old provider has added since its start, and not yet converted, needs only the last condition. Every other deferral keeps its expiry, and no serial is left out of a deadline. A write that starts under an expired lease confirms nothing, so it no longer lowers the schedule's expiries.

That left announces that span a step, pages without those acknowledgements, and downgrades, which got 11 times their limit in `downgrade_lifts_rate.py`.

**Second fix.** The [table of unconfirmed ids](provider-backlog.md) keeps two times for a row: its expiry in its own keyspace, and the deadline of a fill. Ids that may be in v1 alone have only the second, which is set when v1 writes stop, and counts only their bytes. Leases that arrive later clear a deferred row's expiry. A downgrade counts the bytes of its conversions, and those of records once a page shows that holders lack them.

**Tests.** `TestMaxAnnounceRateHoldsForAFirstAnnounceAtNewOnly`, `TestMaxAnnounceRateHoldsForARestartedFirstAnnounceAtNewOnly`, `TestDeferredIDsWithRenewedLeasesDoNotRemoveTheRateLimit` and `TestLongFirstAnnounceIsAtRiskOnlyIfItsLeasesFail` fail without the fix. The first script passes. `TestLongFirstAnnounceThatSpansAStepIsNotAtRisk` and `TestDowngradeKeepsARateLimitThatSufficesForItsConversions` fail without the second.

**Cost.** If all holders lose a record that was added after a long announce began, the status shows no risk for it until that announce has ended. The status is still conservative for an old provider that restarts with unconverted ids, since other software may have stored those.
