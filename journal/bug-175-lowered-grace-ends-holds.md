# Bug 175: a lowered write grace ended all holds at once

State: fixed

**Found by** a model that tested holds and recovery, on real processes (`lowered_grace_ends_hold.py`).

**How it showed.** `write_grace` was lowered, and 3 holders were cut off shortly before the old value's retention ended. At that end their record was `NOT_FOUND`.

**Cause.** The leader chose the suspects to renew by the old G, and the same entry cleared them by the new one.

**Fix.** An entry that certifies a revision renews suspects by that revision's parameters.

**Test.** `TestHoldOutlastsTheEndOfARetainedWriteGrace`.

**Cost.** That one entry can renew every suspect.
