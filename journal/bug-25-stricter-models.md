# Bug 25: the models were stricter than the product

State: fixed

**Found by** a model's review of the journal and documents.

**How it showed.** Each model had passed a rule that was false for the product.

**Cause.** The quorum model's copy was as strict as its reader, and filled all gaps at once. The phase model has no write that takes time.

**Fix.** `recovery_model_test.go` copies as the product does: one gap at a time, down to the copier's own coverage. It also has restores and keyspaces below a full set. It found three faults at once ([verification](verification.md)). Its copy is still a second implementation of `computeCoverage`, written by hand.

**Tests.** `TestModelHasNoAbsenceQuorumAfterRestoresAndShrinks`. `TestTestsReportEachRemovedRule` shows that it fails without each of three rules.

**The phase model** now has a provider that checks its policy with cut-off servers, starts a request up to one tick later, and sends it for one more. `TestModelFindsViolationWithoutEachRule` shows that it fails if the wait for new-only omits either tick, or starts before the policy is [enforced](bug-1-v1-writes-beyond-a-split.md).
