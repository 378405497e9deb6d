# Bug 170: a hold kept v2 from becoming complete

State: fixed

**Found by** a model that tested the fixes of holds and recovery.

**How it showed.** After 11 of 28 servers crashed, the status waited for a sample without limit, and new-only never came. It was a regression from the fix of [bug 2](bug-2-hold-ends-at-write-grace.md), whose holds last the horizon or longer.

**Cause.** A server sampled only keys for which it could prove absence.

**Fix.** It samples held keys too. It has every `STORED` record there, and a hold is about records that only suspects have. The sample never was exact, and readers do not rely on it ([bug 14](bug-14-small-provider-only-in-v1.md)).

**Tests.** `TestHoldDoesNotKeepV2FromBecomingComplete` fails without the fix. The tester's `steps_during_hold.py` passes.

**Cost.** None.
