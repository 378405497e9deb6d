# Bug 136: step-back stayed in prefer-new while v1 writes stopped

State: fixed

**Found by** a model that tested the fixes of the migration.

**How it showed.** During the first part of the step to new-only, `migration step-back` exited 0 and only canceled that step. No release had this bug.

**Cause.** The command treated that part as a step in progress, although it can last for days.

**Fix.** It leads to serve-both. `migration hold` interrupts the step.

**Tests.** `TestStepBackWhileV1WritesStopLeadsToServeBoth`.

**Cost.** None.
