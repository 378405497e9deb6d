# Bug 239: a failed renewal postponed the deadline of a fill

State: fixed

**Found by** a model that tested the fix of [bug 202](bug-202-fill-slower-than-the-leases.md), on real processes (`failed_renewal_postpones_fill_deadline.py`).

**How it showed.** An old provider with a low `max_announce_rate` was cut off across the step to new-only, for less than the safe outage. Some of its ids were then `NOT_FOUND`. Its fill had a deadline 55 s after their expiry.

**Cause.** The deadline came from the schedule of v1, which omits the ids that await a retry.

**Fix.** The rate limit also uses the earliest expiry of those ids, unless they have certainly expired.

**Tests.** The v2 cases of `TestFailedRenewalDoesNotPostponeTheFillDeadline` fail without the fix. The script passes, as do its controls.

**Cost.** A failed page has the earliest expiry of its whole schedule, so a fill can then be faster than it must be.
