# Bug 49: v2's horizon survived its emptying under an old leader

State: fixed

**Found by** a model that tested the migration.

**How it showed.** After a full rollback with the coordinator upgraded last, new-only began while `STORED` records were only in v1.

**Cause.** A `wayfern-v1` leader has no governor, so no planner saw the lists in which v2 had too few members.

**Fix.** Each new leader finds the end of the last such list in the roster's history, and v2's timer ends no earlier than one horizon after it.

**Tests.** `TestHorizonOfV2RestartsAfterItEmptiesUnderAnOldLeader`. The tester's `old_leader_keeps_v2_timer.py` passes, with and without the trigger.

**Cost.** None.
