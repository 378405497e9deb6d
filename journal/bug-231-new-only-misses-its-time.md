# Bug 231: the step to new-only came too late in `faults.json`

State: fixed

**Found by** runs of that scenario, which allows 50 s between 98% adoption and its decline. It was first listed under bug 26.

**Cause.** The fixes of bugs 1 and 72 made the step about 25 s longer, which left about 2.5 s to spare. After the dwell, the step first installed a policy that only clears the mark of v1, and then one that stops its writes.

**Fix.** The first policy is issued in the last lease of the dwell. It stops no write and refuses no reader, and the mark returns if the gate closes or the phase is held. The phase model has this choice.

**Tests.** `TestV1WritesStopAsTheDwellEnds`, `TestHoldInTheLastLeaseOfTheDwellRestoresTheMarkOfV1`.

**Runs,** alternately on 32 cores, without a violation:

| | New-only at | Other misses |
|---|---|---|
| `db6f8af` | never, on a contended host; 177.0 s; 176.7 s | several in the first |
| with this fix | 172.0 s; never; 172.1 s | absence in the first two, through a hold of one suspect (bug 149) |
| `db6f8af`, again | never in three runs, one on a contended host | absence in two |
| `b6d3919` | never; 171.1 s; 178.5 s | absence in the second |

`b6d3919` also had three early releases of holds, which are [undone](bug-149-slow-recovery.md). Simulated, it passed seeds 1 to 6. Without them, at `5eaa1be`, all six had their phases, but three proved absence in only 98.9% to 99.3% of the lookups. On real sockets, `5eaa1be` passed three of three runs, with new-only at 172.3 to 177.8 s against 148.7 to 149.5 s for `e1c6e05`, and 4,259 to 4,459 s of CPU against 3,062 to 3,415.

**What that left.** The margin was about 7 s, and 2 of 6 runs still missed it, against 4 of 6 without the fix. In the one examined, the gate opened 4 s later, and the dwell took 2 s longer. The other waits protect the privacy and the gates, and epochs lag real time by a fifth or more there.

`TestFaultsScenarioReachesNewOnlyBeforeAdoptionDeclines` simulates the file at `--scale 0.15`. Faults with a `count` are not scaled, so they hit a larger share there. At `3fdd3c1`, seeds 1 to 3 missed new-only, and seeds 4 to 6 passed. Seed 1 had stopped v1 writes when adoption fell, and passes if that comes 25 s later.

**Second fix.** An epoch took 390 ms there and counted 250, so the retention, the dwell and the wait for timestamps, 37 s in all, lasted over half as long again. The governor now adds the time that the epochs of its own term omit (`TestDwellAndNoticeLastTheirRealTimeWhileEpochsLag`). No wait is shorter than its parameter. Counting that time in the epochs themselves was rejected: every rule that starts at a commit would need a margin for its duration.

With that and the fixes of [bug 313](bug-313-faults-scenario-got-worse.md), seeds 1 to 6 all pass at `--scale 0.15`, with new-only at 171.6 to 173.8 s. At full size, simulated, it came at 164.8 s, 16 s before the gate closes. At `--scale 0.3`, seed 1 missed it with the fixes of bug 313 alone.

**Cost.** Old readers need bridges to prove absence one lease sooner.
