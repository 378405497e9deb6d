# Bug 41: a lifetime that rose during a call let its ids lapse

State: fixed

**Found by** a model that tested the operator's tools.

**How it showed.** `record_lifetime` rose while a call was being saved. Its `STORED` ids lapsed, with no risk in the status.

**Cause.** The ids got a lease of the old lifetime. A renewal that lacked them then recorded the new one for their part of the keyspace. In the same way, any new id with a shared lease could expire up to 27 minutes before the time in the status.

**Fix.** Every write limits its keyspace's schedule to its earliest lease, and also the renewals that are under way. A write whose leases have become too short signs them again.

**Tests.** `TestLifetimeThatRisesDuringACallLosesNoRecord`. The tester's `raised_lifetime_lapses_records.py` passes, with and without the trigger.

**Cost.** A page can be renewed up to 1/48 of the interval earlier.
