# Bug 208: losses whose records have expired hold keys together with one suspect

State: not reached

**Found by** a model that fixed [bug 149](bug-149-slow-recovery.md), in runs of `load.py`.

**How it showed.** One or two suspects kept absent content `UNAVAILABLE`, although a hold needs 3 possible holders. One server counted 23 earlier losses.

**Cause.** A saved suspect that is presumed crashed has no age. It lasts as long as any hold of its keys, and copiers inherit it.

**Test.** `TestExpiredLossesHoldNoKeyWithOneSuspect` is expected to fail.
