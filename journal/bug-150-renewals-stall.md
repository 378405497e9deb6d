# Bug 150: a running provider stops renewing

State: not reached

**Found by** the checker's rule for lapses, in seed 22 of the simulator.

**How it showed.** While 17 servers joined and 15% of links were cut, a provider stopped renewing in v1 for over 28 s, and its record lapsed. An old reader got `NOT_FOUND` (at c781ff1). It was not tried on real processes, and may be [bug 8](bug-8-lapse-under-overload.md).

**Cause.** Not traced. A page of the rotation may never end.

**Tests.** Seed 22 of `TestSeededBatchViolatesNoPromise` is allowed to fail, by that rule only.
