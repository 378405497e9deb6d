# Bug 106: a join or a brief return ended the hold of a split

State: fixed

**Found by** a model that tested the servers.

**How it showed.** Three holders were suspects. One server joined, or one suspect was listed again for a moment, and their record was `NOT_FOUND` within seconds.

**Cause.** Each view's held keys were computed from that view alone. A join moved a suspect to rank 21, and a return left 2 suspects although nobody had copied from the third.

**Fix.** Each server saves the keys that a suspect had, and a copier inherits them from its sources. Until then no reader can close the copier's gap, since displaced servers report no coverage of held keys. A suspect stops counting once the server has pulled from it. A key is held while 3 count, unless all are replicas again or all are presumed crashed. A server whose store refuses the pull ends its hold once 3 complete replicas have ended theirs.

| Option | Verdict |
|---|---|
| Hold a whole region that has a suspect | Holds more keys, and fails when the region splits. |
| Keep the successors' gaps open | They would be unready and no sources for the whole hold, which worsens [bug 16](bug-16-mass-loss-blocks-absence.md). |
| Put the keys in views or grants | Changes a signed format or the replicated state, and coordinators cannot know who has pulled. |

[Bug 137](bug-137-join-before-removal.md) and [bug 138](bug-138-wiped-suspect-ends-hold.md) have the fixes of two more cases, and [bug 151](bug-151-return-to-the-coordinators.md) that of a third.

**Tests.** `TestHoldOutlastsJoins`, `TestHoldOutlastsABriefReturnAndRestarts`, `TestDeclaredCrashEndsAHoldAfterJoins`, `TestFullServersEndAHoldOnceOthersHavePulled`. `TestKeyIsHeldExactlyIfAnAbsenceQuorumCouldOmitALiveHolder` checks the rule for every state of 5 suspects. The tester's `suspect_hold_ends_early.py` passes with and without `--rejoin`, and so do its controls.

**Cost.** If only some suspects return, their keys stay held for a lease, up to two `renew_interval`s and a pull. Pulling at once copied 900 to 1,800 records in `TestRestartsAndShortSplitsCopyNoRecord`. Not measured; the churn soak models no servers. A lookup's reason names the hold only while the reader's view shows it.
