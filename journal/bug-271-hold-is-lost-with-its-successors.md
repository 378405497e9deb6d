# Bug 271: a hold ended with the few servers that had it

State: fixed

**Found by** the model that fixed [bug 262](bug-262-wiped-holder-in-another-region.md), on real processes (`successors_leave_with_hold.py`: 1 run in one region, 1 with a region split, and 1 of `3fdd3c1`).

**How it showed.** Two holders of a record that was never `STORED` were suspects, and the third had been wiped. When that one stopped gracefully, the record was `NOT_FOUND`. In the simulator, separate crashes of 3 successors did the same, also for 3 suspects in a sibling region.

**Cause.** A hold without 3 suspects in the view exists only on servers that had a gap, and passes on only by a copy. Their successors copy late. Once the former were all removed, a reader closed the gaps without them.

**Fix.**

- While its view has a suspect, every server remembers the replaced disks. It counts one for its own gaps, and for all keys once that server is no member.
- A stop with such a hold makes the successors copy at once, and keeps answering for a request timeout.
- After a removal, a server that holds keys for suspects of another region makes the successors copy at once too.

Counting a replaced disk on every server was tried again, and still fails `TestFullServersEndAHoldOnceOthersHavePulled`.

**Tests.** `TestHoldOfAWipedHolderOutlastsStopsOfAllSuccessors`, `TestHoldOfAWipedHolderOutlastsCrashesOfAllSuccessors`, `TestHoldOutlastsAnInterruptedStopOfTheWipedHolder` and `TestHoldOfForeignSuspectsOutlastsCrashesOfAllSuccessors` fail without the fix. The script passes in both forms.

**Cost**, by reading. Such a stop takes at least 3 s by default, and its successors' copies are not paced. Beside two suspects, a stop of a wiped server holds its keys even if that had copied all records. The list of replaced disks is only in memory; a restarted server has its saved holds, and inherits others.
