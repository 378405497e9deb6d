# Bug 423: the lab printed PASS for runs that it had not fully judged

State: fixed

**Found by** a model's review of the journal and the documents.

**How it showed.** A run passed with ids whose call never started or ended, which no rate counted. On several machines, `targets`, `expected_phases` and pacing were not judged.

**Cause.** The verdict counted only completed calls, and those checks ran only in the process that has the whole network.

**Fix.** Unfinished ids count as not `STORED`, and one of them fails the run, also during a fault. On several machines, the first writes the targets to its history, and the checker judges them. If the scenario limits pacing, each machine records the traffic that its servers receive, and the checker sums it.

**Tests.** `TestRunWithAnUnfinishedIDFails`, `TestReportCountsTheBackgroundIDsWithoutAResult`, `TestTargetsOfTheHistoryAreJudged`, `TestTrafficThatSeveralMachinesSawIsSummed` and `TestMachinesRunTheirSharesOfOneScenario`.

**Cost.** Large runs that passed with a backlog now fail. With `checks.pacing`, each machine's history gains a line for each provider and second. The targets were judged only with three processes on one host.
