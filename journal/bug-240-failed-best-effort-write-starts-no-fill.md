# Bug 240: a failed best-effort write started no fill

State: partly fixed; the rest not reached

**Found by** a model that tested the fix of [bug 202](bug-202-fill-slower-than-the-leases.md), as a lead (`best_effort_gap_has_no_deadline.py`); reproduced in the simulator.

**How it showed.** A new provider's 1,500 ids were `STORED` in serve-both while v2 refused them, and new-only began before their first renewal. At a low `max_announce_rate`, v2 lacked 175 when they expired in v1.

**Cause.** Only a failed renewal marked v2 as unfilled. After a failed announce the provider had no fill, and so no deadline.

**Fix.** Every failed write in a keyspace that is not required makes the next lap a fill.

**Tests.** `TestFailedBestEffortWriteGetsAFillDeadline` fails without the fix.

**What is left.** A provider that crashes before such a write has ended saves no failure. A model that tested the fix showed this on real processes that restarted with a lower `max_announce_rate`. In the simulator, v2 lacks 256 of 1,500 ids. `TestInterruptedBestEffortWriteGetsAFillDeadline` is expected to fail.

**Cost.** The provider does not count the missing ids. If new-only begins during that lap, its rate limit is raised as if v2 lacked the rest of the lap.
