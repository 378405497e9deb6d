# Bug 295: a copy that split after a reincarnation crashed its server

State: fixed

**Found by** a model's review of the code, and then reproduced in the simulator.

**How it showed.** The coordinators refused a server's disk while the first request of a copy was in flight. The reply covered only some of the keys, and the server panicked.

**Cause.** The copy started a second session for the other keys, and read the epoch of the view. A new incarnation has none.

**Fix.** The second session starts only if the server can still copy. The pulls of a verification end before their split when the generation changes, so they were not affected.

**Test.** `TestCopySurvivesAReincarnationBeforeItsFirstReply`.
