# Bug 235: a record that is withdrawn during a fill of v1 is NOT_FOUND before its expiry

State: fixed

**Found by** a model that checked client histories through migrations, on real processes (`withdrawal_during_v1_fill.py`, 3 of 3 runs).

**How it showed.** After `resume-v1-writes`, a new provider withdrew 40 ids during its fill of v1. For an old reader, 16 to 21 were `NOT_FOUND` 20 s before the `expires_at` that it had seen, at a lifetime of 120 s. No `STORED` expiry was missed.

**Cause.** The fill omits a withdrawn id, so v1 never gets it. Its lease in v2 can outlast the horizon after which v1 alone proves absence.

**Tried.** Ids that the fill had yet to pass got no final lease in v2. The script still failed, and the test had 47 misses in 100 either way, because the ordinary renewal of v2 extends them too. The change was dropped.

**Fix.** v1 is marked complete after two horizons instead of one: the first for the fill, and the second for the v2 leases of ids that are withdrawn during it. Readers ask v2 until then. A fill that takes over a horizon is [bug 202](bug-202-fill-slower-than-the-leases.md), and a `record_lifetime` that is raised meanwhile is [bug 11](bug-11-expiry-after-withdrawal.md).

**Rejected.**

- Not renewing v2 during the fill lets ids that are still provided lapse, and prefer-new requires v2.
- Sending the withdrawn ids to v1 discloses their multihashes for good. A withdrawal is how a user keeps an id from that.
- Readers that need absence in v2 too get no `NOT_FOUND` after a rollback, as measured for [bug 202](bug-202-fill-slower-than-the-leases.md).

**Tests.** `TestRecordWithdrawnDuringAFillOfV1IsFoundUntilItsExpiry` fails without the fix. The script passes with a longer wait for the mark, as does its control.

**Cost.** After `resume-v1-writes`, v1 is complete 49 h later. For that time `NOT_FOUND` still needs v2, old readers still use bridges, and the last 8 v2 servers refuse a downgrade.
