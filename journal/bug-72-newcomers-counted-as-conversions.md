# Bug 72: newcomers during a split caused a phase step

State: fixed

**Found by** a model that tested histories of calls under faults.

**How it showed.** Six old clients were cut off and three new ones started, and the network stepped forward at 60% adoption. The reverse caused a step back.

**Cause.** `tally.merge` took the growth of one version for upgrades or downgrades of the missing peers. Servers had the same flaw.

**Fix.** Growth explains no loss. A server counts as converted only if this leader has seen its id with both versions. Reports have no client ids, so a converted client stays counted as its former self for L + G. A client's own claim to have upgraded was considered: it needs stored state and two wire extensions, and is wrong for a client that was offline before the snapshot.

**Tests.** `TestNewcomersDuringASplitCauseNoStep`. The tester's `split_with_joins_steps.py` passes in both directions, with and without the trigger.

**Cost.** A step that follows clients' upgrades or downgrades comes up to L + G later: an hour beside a dwell of 24 h, and 23 s in a development network.

**Replaced tests.** The governor's tests that upgrade clients allowed 15 s for a forward step, and now allow L + G more. `TestHistoryShareRange` expected a share of 1 when a new client replaced a missing old one, and now expects 0.8. `test/census` watches for a false step until upgraded clients have stopped counting as old.
