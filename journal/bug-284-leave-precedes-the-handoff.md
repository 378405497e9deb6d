# Bug 284: a leave is committed before its handoff

State: open

**Found by** a model that checked every removal after [bug 282](bug-282-unprepared-downgrade-ends-a-hold.md).

**Cause.** Coordinators count a leave as no loss, but its server hands off only afterwards, and may crash or time out first.
