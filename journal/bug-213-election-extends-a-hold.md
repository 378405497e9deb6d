# Bug 213: after an election, the hold of three crashes may never end

State: not reached

**Found by** a model that tested the latest fixes of holds and fills, on real processes (`election_keeps_three_suspects.py`; its control passes).

**How it showed.** 3 of 16 servers crashed, and the leader changed. Absent content was still `UNAVAILABLE` after over three horizons, if the others had been restarted before (1 run), or a split had overlapped the crashes (2 runs). `membership declare-crashed` ends the hold.

**Cause**, by reading. The fix of [bug 212](bug-212-joins-before-a-late-removal.md) asks whether the suspects may have been a listing quorum in any view since they joined. The neighbors' listings of that time are pruned, so the three count as all of its members.

**Fix.** None was tried. Counting pruned neighbors as members may bring bug 212 back. That bug gave a wrong answer, so its fix stays.

**Test.** `TestHoldOfThreeCrashesEndsAfterARollingRestartAndAnElection`, marked as expected to fail.
