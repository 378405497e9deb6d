# Bug 268: a wait at a low rate outlasted the deadline of a fill

State: fixed

**Found by** the randomized simulator test that a model wrote for the fix of [bug 240](bug-240-failed-best-effort-write-starts-no-fill.md). It was not shown on real processes.

**How it showed.** In 5 of 304 seeds, a `STORED` id of a running provider was `NOT_FOUND` after a step. The lifetime was 4 minutes, and `max_announce_rate` 100 or 500 B/s.

**Cause.** A request of up to 56 kB postpones the next by its size over the rate. That wait stayed as it was when a fill's deadline raised the limit.

**Fix.** A waiting request reads the limit every second, and a higher one shortens the wait in proportion.

**Tests.** Those 5 seeds of `TestStoredIDsOutlastRandomStepsRestartsAndRates` fail without the fix.

**Cost.** Up to two timers a second while requests wait.
