# Bug 28: the checker excuses misses that the brief forbids

State: not reached

**Found by** a model's review of the journal and the documents.

**How it showed.** Rules were loosened after failures. A miss of an unconfirmed record on 3 holders in a split counts as a stated exception, not as a violation.

**Cause.** The checker followed the manual's narrower promises.

**What was done.** Each excuse goes with its bug, and that bug's entry says so. Those of the open bugs remain.

**Tests.** `TestMissOfARecordOnThreeHoldersInASplitIsAViolation` is expected to fail.
