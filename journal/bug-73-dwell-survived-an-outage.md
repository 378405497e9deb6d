# Bug 73: the forward dwell survived a coordinator outage

State: fixed

**Found by** a model that tested the migration.

**How it showed.** After 30 s without a coordinator, during which adoption was 25%, the step came without a new dwell.

**Cause.** Gaps between readings were measured in epochs, which stand still without a leader.

**Fix.** Each coordinator times the entries that it applies by its own clock. A new leader restarts the forward dwells unless it has followed the log for a lease and a reading interval, and had an entry within that time. A restarted process cannot know, so it restarts them too.

**Tests.** `TestForwardDwellRestartsAfterACoordinatorOutage`, in which one election restarts nothing. The tester's `dwell_survives_coordinator_outage.py` passes, with and without the trigger.

**Cost.** The election of a coordinator that started under 70 s ago restarts the dwell.
