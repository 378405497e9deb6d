# Bug 2: the hold of a split ends before its records expire

State: not reached

**Found by** a model's review of the journal and documents, and shown by the model that tested client histories (`known_bugs.py 2`, not rerun).

**How it showed.** A record on 3 cut-off holders that was never `STORED` is `NOT_FOUND` once the split has lasted G.

**Cause.** `ageExpiries` clears suspects after G, and records live for H.

**Test.** `TestRecordOnThreeHoldersIsHeldInASplitLongerThanTheWriteGrace`, expected to fail.

**Design.** Servers hold keys for as long as views name the suspects, so only the roster must change.

- Coordinators replay their log, so the new duration must be a decision in the entry that marks the suspects. Changing `ageExpiries` alone would give an upgraded coordinator other views than the ones that it has signed. Earlier releases refuse an entry with an unknown extension, so all coordinators must be upgraded first.
- `getMinCoincidenceCount` spends its budget on holds of G. With H it would demand 4 servers, and so widen [bug 3](bug-3-staggered-splits.md). Keep 3: the soak's 0.007% of keys for G become about 0.35%, by calculation.
- The checker's `holds.go`, the lookup's reason and the scenarios that outwait a hold assume G. The governor's treatment of suspects needs a look too.
