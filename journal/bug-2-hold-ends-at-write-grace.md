# Bug 2: the hold of a split ends before its records expire

State: partly fixed

**Found by** a model's review of the journal and documents, and shown by the model that tested client histories (`known_bugs.py 2`).

**How it showed.** A record on 3 cut-off holders that was never `STORED` is `NOT_FOUND` once the split has lasted G.

**Cause.** `ageExpiries` clears suspects after G, and records live for H.

**Fix.** The leader renews each suspect until H after its removal. A renewal is a join, an expiry and a suspicion in one epoch, which changes no view. A suspect of v2 that is a member of v1 has downgraded, and is not renewed: `TestServerThatCrashedDuringARollbackBecomesReady` failed otherwise.

| Option | Verdict |
|---|---|
| Change `ageExpiries` | A replayed log would give other views than the signed ones. |
| A duration in an extension of the entry | A coordinator of an earlier release stops at that entry, or skips the extension and diverges. |
| **Renew with existing decisions** | Chosen. No format changes. Only with a `write_grace` of 0, which cleared suspects at once, does a replay differ. |

**Tests.** `TestRecordOnThreeHoldersIsHeldInASplitLongerThanTheWriteGrace`, `TestSuspectsAreClearedAfterTheHorizon`.

**Cost.** After 3 replicas are lost together for good, absent content there is `UNAVAILABLE` for 49 h instead of 1 h, or until `declare-crashed`. The gates count them as unknown for as long. [Bug 3](bug-3-staggered-splits.md) has the soak.

**What is left.** A far side with a write quorum can take writes that outlive the hold, in a split longer than H. A hold without a timer for that case was not tried.
