# Bug 137: a join before the removal of cut-off holders prevents their hold

State: tried and failed

**Found by** a model that tested the fixes of holds and of the verification.

**How it showed.** A record's 3 holders were cut off together, and a closer server joined in the 10 s before their removal. The record, which was never reported `STORED`, was `NOT_FOUND` while all 3 were suspects. `e1c6e05` does the same.

**Cause.** A suspect's keys come from the last view before its removal, in which the joiner has already displaced it.

**What was done.** In one attempt each server kept the views of the last three leases, counted in epochs, and `noteSuspects` gave a suspect its keys in all of them. The test and the tester's `join_before_removal_voids_hold.py` passed. But servers then held keys that the present view does not show as held, and `TestSurveyAgreesWithLookupsAboutGapsAndHolds` failed, so it was not kept. Still to try: count only the views since the suspect's last renewal, or let the survey report the servers' own holds.

**Tests.** `TestHoldIncludesHoldersDisplacedBeforeTheirRemoval`, expected to fail.

**Latest attempt.** aa97763 passes the simulator's tests of bugs 2, 3, 137 and 138, and was taken back. Its suspects block phase steps for H, which fails `TestMigrationStepsDuringFaults`, and hold absence after repeated crashes, which fails `TestRecordsOutliveTheirHoldersUntilExpiry`. Both can probably be mended; 8609f6e has its documents.
