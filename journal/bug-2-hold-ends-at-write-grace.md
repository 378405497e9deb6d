# Bug 2: the hold of a split ends before its records expire

State: tried and failed

**Found by** a model's review of the journal and documents, and shown by the model that tested client histories (`known_bugs.py 2`, not rerun).

**How it showed.** A record on 3 cut-off holders that was never `STORED` is `NOT_FOUND` once the split has lasted G.

**Cause.** `ageExpiries` clears suspects after G, and records live for H.

**Test.** `TestRecordOnThreeHoldersIsHeldInASplitLongerThanTheWriteGrace`, expected to fail.

**Design.** Servers hold keys for as long as views name the suspects, so only the roster must change.

- Coordinators replay their log, so the new duration must be a decision in the entry that marks the suspects. Changing `ageExpiries` alone would give an upgraded coordinator other views than the ones that it has signed. Earlier releases refuse an entry with an unknown extension, so all coordinators must be upgraded first.
- `getMinCoincidenceCount` spends its budget on holds of G. With H it would demand 4 servers, and so widen [bug 3](bug-3-staggered-splits.md). Keep 3: the soak's 0.007% of keys for G become about 0.35%, by calculation.
- The checker's `holds.go`, the lookup's reason and the scenarios that outwait a hold assume G. The governor's treatment of suspects needs a look too.

**Latest attempt.** aa97763 passes the simulator's tests of bugs 2, 3, 137 and 138, and was taken back. Its suspects block phase steps for H, which fails `TestMigrationStepsDuringFaults`, and hold absence after repeated crashes, which fails `TestRecordsOutliveTheirHoldersUntilExpiry`. Both can probably be mended; 8609f6e has its documents.
