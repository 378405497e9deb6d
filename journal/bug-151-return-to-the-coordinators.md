# Bug 151: suspects that regained only the coordinators lost their hold

State: fixed

**Found by** a model that tested the fixes of holds, as a lead. It was then shown in the simulator, not on real processes.

**How it showed.** Each of a record's 3 suspected holders reached the coordinators for a while, but no peer, and was cut off again. The record, which was never reported `STORED`, was then `NOT_FOUND`.

**Cause.** A join ends a suspicion, and a server that expires alone is presumed crashed, although nobody had copied from it.

**Fix.** A lease after a suspect's return, the leader asks it to spread its records to servers that are not such returns themselves. If it expires before it has confirmed that, it is a suspect again. A new leader asks again, since confirmations are not replicated.

**Test.** `TestHoldOutlastsReturnsThatReachOnlyTheCoordinators`, with returns one at a time and all at once.

**Cost.** One comparison with two replicas for each return, and again after each election within H, at 64 servers an epoch. A returned server that crashes before it has confirmed stays a suspect for H. One of an earlier release never confirms.
