# Bug 267: `step-back` during an automatic step back went back two phases

State: fixed

**Found by** a model that suspected it while testing the operator's tools. Another model showed it on real processes.

**How it showed.** The status said new-only, with an automatic step to prefer-new pending. After one `migration step-back` the network ended in serve-both (M4).

**Cause.** The command lowered the target phase, which the automatic step had already lowered.

**Fix.** If the phase is not held and the target is below the reported phase, the command only holds. A second command still steps further, since the first has set the hold. So does one that follows `migration hold`, or that arrives after the automatic step is reported.

**Test.** `TestStepBackDuringAnAutomaticStepBackOnlyHolds`.

**Cost.** None.
