# Bug 139: servers that crash just after another has left wait for it

State: fixed

**Found by** a model that tested the fixes of holds and of the verification.

**How it showed.** One of 10 servers left gracefully. Within a second the other 9 were killed, and all 9 restarted. They stayed unready, and absent content was `UNAVAILABLE`. With a delay of 3 s they recover. This is a regression from the fix of bug 13: `e1c6e05` is ready in 1.4 s.

The model that tested client histories showed a wider trigger: 6 of 12 servers crash, a survivor stops, and the 6 return.

**Cause.** The verification after a crash waits for every member of the saved view, which lists the leaver until the next renewal. Views do not tell a departure from a loss.

**Fix.** Not waiting for any server that has left was rejected, since it may have the only copy of a write that restored disks lack.

- A replica saves the view without the leaver before it acknowledges the handoff. A crashed disk then has that view, and a backup still waits.
- A stop that is refused, has too few successors, or has used half of its timeout pushes its records to 3 survivors and tells them so. A returning server that pulls from one of those need not wait for it.
- The survivors save that notice. It covers the leaver's own view too, once the coordinators' disk counter shows that the leaver did not restart under it.

The first fix kept the notice in memory, and waited up to 2 L for a newer view. A model that tested it showed the wait without coordinators, and when `handoff_timeout` ended first.

A stop still counts as a crash, for which the [verification](verification.md#cost) waits, if no survivor gets its records in time, or if the coordinators have not accepted the leaver's or the survivors' disks since they started.

**Tests.** `TestCrashAfterAnotherServersLeaveBlocksNoAbsence`, `TestStopDuringAnOutageBlocksNoAbsence`, `TestStopDuringAnOutageBlocksNoAbsenceAfterTheSurvivorsRestart`, `TestStopWithoutANewerViewBlocksNoAbsence` and `TestNoticeOfAStopCoversNoWriteAfterARestart`; on real processes, `TestStopWithoutCoordinatorsBlocksNoAbsence`.

**Cost.** One more save of the membership state per view with a handoff and per notice, and an extension each in that state and in `History`.
