# Bug 184: a lifetime that was lowered during a split shortened its hold

State: fixed

**Found by** a model that tested the fixes of stops, holds and recovery, on real processes (`lowered_lifetime_in_split.py`).

**How it showed.** 9 of 17 servers were cut off, and `record_lifetime` was lowered from 50 s to 15 s. After the retention they took an id for 50 s. One of them returned wiped, and the id was `NOT_FOUND` 29 s after its write.

**Cause.** The retention lasted one horizon, as if no server took records under the old parameters after its write grace. A listing quorum beyond a split does, and its hold ended one present horizon after too few of it remained.

**Fix.** The leader does not end a retention while there is a suspect that was removed before the latest revision, or within two expiry windows after it. Entries keep their format.

**Tests.** `TestHoldCoversTheLifetimeThatWasLoweredDuringASplit`, `TestDeclareCrashedEndsARetentionThatASplitProlonged`.

**Cost.** The coordinators keep the former values for as long as those suspects are held, which for a crashed listing quorum is until `declare-crashed`.

[Bug 206](bug-206-retention-ends-at-the-heal.md) has two cases that this fix missed.
