# Bug 235: a record that is withdrawn during a fill of v1 is NOT_FOUND before its expiry

State: tried and failed

**Found by** a model that checked client histories through migrations, on real processes (`withdrawal_during_v1_fill.py`, 3 of 3 runs).

**How it showed.** After `resume-v1-writes`, a new provider withdrew 40 ids during its fill of v1. For an old reader, 16 to 21 were `NOT_FOUND` 20 s before the `expires_at` that it had seen, at a lifetime of 120 s. No `STORED` expiry was missed.

**Cause.** The fill omits a withdrawn id, so v1 never gets it. Its lease in v2 can outlast the horizon after which v1 alone proves absence.

**Tried.** Ids that the fill had yet to pass got no final lease in v2. The script still failed, and the test had 47 misses in 100 either way, because the ordinary renewal of v2 extends them too. The change was dropped.

**Left to finish.** The test passes if v1 is marked complete after two horizons instead of one. That covers any fill that ends within a horizon, unless `record_lifetime` is raised meanwhile. It postpones the downgrade of the last v2 servers by 49 h, and `TestPoliciesOfAMigrationAndTwoStepsBack` expects the present wait. It was not run on real processes, and was not kept.

**Rejected.**

- Not renewing v2 during the fill lets ids that are still provided lapse, and prefer-new requires v2.
- Sending the withdrawn ids to v1 discloses their multihashes for good. A withdrawal is how a user keeps an id from that.
- Readers that need absence in v2 too get no `NOT_FOUND` after a rollback, as measured for [bug 202](bug-202-fill-slower-than-the-leases.md).

**Tests.** `TestRecordWithdrawnDuringAFillOfV1IsFoundUntilItsExpiry` is expected to fail.
