# Bug 62: a stale FOUND was not marked partial

State: fixed

**Found by** a model that tested histories of calls under faults.

**How it showed.** A reader that was cut off with 6 replicas got a list without a confirmed provider and address, unmarked and cacheable.

**Cause.** F+1 answers include every write of their own view, but not those of a newer view while their leases run.

**Fix.** Every list without an absence quorum is partial. That quorum includes a settled holder of each confirmed write.

**Tests.** `TestListFromASupersededViewIsPartial`, `TestListWithoutAnAbsenceQuorumIsPartial`. The tester's `stale_view_complete_found.py` passes, with and without the trigger.

**Cost.** Lists are also partial, and not cached, while 3 replicas are silent or servers are saturated.

**Replaced tests.** `TestFoundWithoutAQuorumIsPartial` and `TestSaturatedServersGetOnlyTheReadsThatFindEveryConfirmedRecord` demanded an unmarked list from 6 replicas. They now demand the mark, up to 17.
