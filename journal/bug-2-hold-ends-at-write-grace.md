# Bug 2: the hold of a split ends before its records expire

State: partly fixed

**Found by** a model's review of the journal and documents, and shown by the model that tested client histories (`known_bugs.py 2`).

**How it showed.** A record on 3 cut-off holders that was never `STORED` was `NOT_FOUND` once the split had lasted G.

**Cause.** `ageExpiries` clears suspects after G, and records live for H.

**Fix.** The leader renews each suspect until H after its removal. A renewal is a join, an expiry and a suspicion in one epoch, which changes no view. Suspects that can pass a listing check among themselves take new records for as long as they are cut off, so their H starts when too few of them remain. Fewer suspects renew records only for G, which H includes. A suspect of v2 that is a member of v1 has downgraded, and is not renewed.

| Option | Verdict |
|---|---|
| Change `ageExpiries` | A replayed log would give other views than the signed ones. |
| A duration in an extension of the entry | A coordinator of an earlier release stops at that entry, or skips the extension and diverges. |
| **Renew with existing decisions** | Chosen. Entries keep their format. Only with a `write_grace` of 0, which cleared suspects at once, does a replay differ. |

The first version was taken back, because two fault tests on real processes failed.

- `TestMigrationStepsDuringFaults`: its suspects counted as old servers for H, and blocked every step. The governor now sees a suspect for G, as before, so [bug 7](bug-7-steps-on-the-wrong-side-of-the-gate.md) is unchanged.
- `TestRecordsOutliveTheirHoldersUntilExpiry` demanded `NOT_FOUND` before H after 4 servers were killed together. The others receive the same messages if those 4 are cut off just after taking a record, so the test was [changed](test-changes.md#holds-until-expiry).

**Tests.** `TestRecordOnThreeHoldersIsHeldInASplitLongerThanTheWriteGrace`, `TestRecordWrittenLateInASplitLongerThanTheHorizonIsNotMissing`, `TestRecordRenewedOnThreeSuspectsBeyondTheHorizonIsNotMissing`, `TestSuspectsAreClearedAfterTheHorizon`, `TestSuspectsThatCanTakeWritesAreKeptUntilAHorizonAfterTooFewRemain`, `TestObservationOmitsSuspectsAfterTheWriteGrace`.

**Cost.** After 3 replicas are lost together for good, absent content there is `UNAVAILABLE` for 49 h instead of 1 h. After 11 neighbors, or a majority of a smaller keyspace, it is until `declare-crashed`. Suspects count towards the [write quorum](bug-10-quorum-in-a-split.md) for as long. [Split detection](split-detection.md#holds-until-expiry) has the share of keys that churn alone holds.

A minority cannot tell a split from an outage, and the coordinators cannot tell it from a crash. So either its records expire, or every 3 crashes hold their keys until an operator acts. The first was chosen; [bug 148](bug-148-writes-refused-in-an-outage.md) has that cost.

The listing quorum was sought in the parent of a suspect's present region, which caused [bug 258](bug-258-region-splits-end-a-hold.md).

**Test of what remains.** `TestHoldOfThreeSuspectsEndsBesideElevenCrashedServersOfAnotherRegion` is expected to fail. It shows the [cost of bug 259's fix](bug-259-repair-renews-another-region.md): all holds of the keyspace last until `declare-crashed`.
