# Bug 138: a suspect that returns with an empty store ends the hold of two others

State: tried and failed

**Found by** a model that tested the fixes of holds and of the verification.

**How it showed.** One of 3 suspected holders returned with its store deleted. A lease later their record, which was never reported `STORED`, was `NOT_FOUND`, although the other two were running and still suspects. `e1c6e05` does the same.

**Cause.** `wire.Suspect` has no incarnation, so a pull from the empty store releases the suspect.

**What was done.** Nothing yet. A new incarnation should count as crashed, not as pulled, which needs the incarnation in the saved and the inherited suspects.

**Tests.** `TestHoldOutlastsTheReturnOfASuspectWithAnEmptyDisk`, expected to fail.

**Latest attempt.** aa97763 passes the simulator's tests of bugs 2, 3, 137 and 138, and was taken back. Its suspects block phase steps for H, which fails `TestMigrationStepsDuringFaults`, and hold absence after repeated crashes, which fails `TestRecordsOutliveTheirHoldersUntilExpiry`. Both can probably be mended; 8609f6e has its documents.
