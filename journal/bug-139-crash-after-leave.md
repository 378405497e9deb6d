# Bug 139: servers that crash just after another has left wait for it

State: not reached

**Found by** a model that tested the fixes of holds and of the verification.

**How it showed.** One of 10 servers left gracefully. Within a second the other 9 were killed, and all 9 restarted. They stayed unready, and absent content was `UNAVAILABLE`. With a delay of 3 s they recover. This is a regression from the fix of bug 13: `e1c6e05` is ready in 1.4 s.

**Cause.** The verification after a crash waits for every member of the saved view, which lists the leaver until the next renewal. Views do not tell a departure from a loss.

**What was done.** Nothing yet. `wayfern membership waive` ends the wait, and the status says so. A fix needs the coordinators to say which removals were departures.

**Tests.** `TestCrashAfterAnotherServersLeaveBlocksNoAbsence`, whose second case is expected to fail.
