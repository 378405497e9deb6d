# Bug 6: a cut-off old reader followed a stale policy

State: partly fixed; the rest shown impossible

**Found by** a model's review of the journal and documents.

**How it showed.** Beyond a split, an old reader was refused after a step back, or served in new-only.

**Cause.** A quorum of unleased replicas confirmed a refusal. A reader that has missed the step cannot know of it.

**Fix.** A refusal needs a leased server, and the checker's excuse for it is gone.

**Impossible:** refusing beyond a split. The reader's side gets the same messages whether the coordinators have crashed in prefer-new, where stored records must be found, or have stepped on the other side. It keeps `FOUND`, which is authentic. It never gets `NOT_FOUND`.

**Tests.** `TestCutOffOldReaderIsNotRefusedAfterAStepBack`. `TestOldReaderBeyondASplitIsRefusedInNewOnly` is expected to fail. The tester's `known_bugs.py 6`, which has the impossible half, still shows it, and passes without the trigger.

**Cost.** Without coordinators, an old reader in new-only gets `UNAVAILABLE`, whose reason says to upgrade.
