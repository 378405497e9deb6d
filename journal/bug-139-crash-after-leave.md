# Bug 139: servers that crash just after another has left wait for it

State: partly fixed

**Found by** a model that tested the fixes of holds and of the verification.

**How it showed.** One of 10 servers left gracefully. Within a second the other 9 were killed, and all 9 restarted. They stayed unready, and absent content was `UNAVAILABLE`. With a delay of 3 s they recover. This is a regression from the fix of bug 13: `e1c6e05` is ready in 1.4 s.

The model that tested client histories showed a wider trigger: 6 of 12 servers crash, a survivor stops, and the 6 return.

**Cause.** The verification after a crash waits for every member of the saved view, which lists the leaver until the next renewal. Views do not tell a departure from a loss.

**Fix.** Not waiting for any server that has left was rejected, since it may have the only copy of a write that restored disks lack.

- A replica saves the view without the leaver before it acknowledges the handoff. A crashed disk then has that view, and a backup still waits.
- A stop that is refused, or has too few successors, pushes its records to 3 survivors and tells them so. A returning server that pulls from one of those need not wait for it. The notice covers only views before the leaver's, because it could restart under the same one. So it waits up to 2 L for a view without the silent replicas.

The notice is in memory. If those 3 survivors restart or hand off keys before the others return, the leaver counts as a crashed server, for which the [verification](verification.md#cost) waits.

**Tests.** `TestCrashAfterAnotherServersLeaveBlocksNoAbsence`, `TestStopDuringAnOutageBlocksNoAbsence`.

**Cost.** One more save of the membership state per view with a handoff, and that wait.

**Still open.** The lost notice: `TestStopDuringAnOutageBlocksNoAbsenceAfterTheSurvivorsRestart`. A model that tested this fix showed the wait also when the leaver gets no newer view: without coordinators, or when `handoff_timeout` ends first.
