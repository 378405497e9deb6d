# Bug 240: a failed best-effort write started no fill

State: fixed

**Found by** a model that tested the fix of [bug 202](bug-202-fill-slower-than-the-leases.md), as a lead (`best_effort_gap_has_no_deadline.py`). A model that tested the first fix showed the rest on real processes (`crash_during_best_effort_transfer.py`).

**How it showed.** A new provider's 1,500 ids were `STORED` in serve-both while v2 refused them, and new-only began before their first renewal. At a low `max_announce_rate`, v2 lacked 175 when they expired in v1. It lacked 256 if the provider crashed during the v2 write. The simulator showed two more cases: the v2 servers that had confirmed the ids were downgraded, or the rate was set only after the step.

**Cause.** The provider assumed that v2 had every id unless it had saved a failure. And it kept no deadline without a `max_announce_rate`.

**Fix.** Every failed write in a keyspace that is not required makes the next lap a fill. Beyond that, nothing that was written as best effort counts. The first lap after v2 becomes required is a verification lap, which confirms each id or leaves it to a retry. The fill's deadline lasts until that lap and its retries have ended, and is saved at any rate.

The lap is saved while v2 is required and not complete. A start that finds none then begins a new one, so a crash can only repeat it. It changes the rate limit, and no schedule.

**Tests.** `TestFailedBestEffortWriteGetsAFillDeadline`, `TestInterruptedBestEffortWriteGetsAFillDeadline`, `TestBestEffortRecordsThatV2LacksGetAFillDeadline` and `TestRateLimitThatIsSetDuringTheRetryOfAFillKeepsItsDeadline` fail without the fixes. The crash script passes, with its controls. `TestStoredIDsOutlastRandomStepsRestartsAndRates` failed for 4 of 60 seeds before, 2 of them also through [bug 268](bug-268-throttle-wait-outlasts-a-fill.md); `-fill-seeds` adds seeds.

**Cost.** The provider does not count the missing ids. If v1 writes stop during that lap, its rate limit is raised as if v2 lacked the rest of the lap. The default `dwell` is longer than a lap. Release `e1c6e05` does not open the catalog while v2 is required and not complete.
