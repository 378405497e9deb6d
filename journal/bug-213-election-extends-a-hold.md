# Bug 213: after an election, the hold of three crashes may never end

State: partly fixed; the rest tried and failed

**Found by** a model that tested the latest fixes of holds and fills, on real processes (`election_keeps_three_suspects.py`; its control passes).

**How it showed.** 3 of 16 servers crashed, and the leader changed. Absent content was still `UNAVAILABLE` after over three horizons, if the others had been restarted before (1 run), or a split had overlapped the crashes (2 runs). `membership declare-crashed` ends the hold.

**Cause**, by reading. The fix of [bug 212](bug-212-joins-before-a-late-removal.md) asks whether the suspects may have been a listing quorum in any view since they joined. The neighbors' listings of that time are pruned, so the three count as all of its members.

**Fix.** The roster keeps, for each server, the size of the smallest view that has listed it since its last reported one. A suspicion carries that number, so pruning, elections and late removals change nothing. The rule replaces those of bug 212 and [bug 174](bug-174-joins-end-an-untimed-hold.md). It needs a listing check to use the newest view among its servers, so a reply with a newer one now starts the check again.

Entries and snapshots have an optional extension, which earlier releases skip. No view depends on it. For a server that has reported only to leaders of such a release, the size is the neighbors that were members throughout its listing. A first version used the estimate of bug 174 there, and a model that tested the fix showed bug 212 again across an upgrade (`upgrade_before_late_removal.py`).

A second cause showed in `load.py`: the suspects of each later split counted in the side of the crashed servers, and restarted their horizon. The leader now also replicates which members have reported a view since a neighbor's suspicion. `TestLaterSplitsDoNotProlongAHold` fails without that.

**Tests.** `TestHoldOfThreeCrashesEndsAfterARollingRestartAndAnElection`, `TestHoldOfThreeCrashesEndsAfterAnOverlappingSplitAndAnElection`, `TestHoldOfTheThreeOldestServersEndsAfterAnElection` and `TestListingCheckUsesTheNewestViewOfItsReplies` fail without the fix. `TestHoldDependsOnTheSmallestViewSinceTheLastReport` has the boundaries. In the quorum model, `TestEverySuspectThatTakesNewRecordsIsHeld` checks all states of 4 cut-off servers over 3 views, and finds a violation under each of four weaker rules. The script passes with `split` and with `rolling`, as do their controls and the script of bug 212.

**Cost**, by reading. Three numbers for each status change in a snapshot. An entry has a few bytes for each neighbor of a new suspect, and for each member whose view size rises: once after the upgrade, and while a keyspace grows to 20 servers.

**What is left.** Three servers that were lost before they reported to an upgraded leader can still be held until `declare-crashed`. So can three whose sizes a snapshot of an earlier release has dropped. The tester of the fix showed both on real processes. Their last view is unknown, and the attempt to estimate it gave the wrong answer of bug 212. That case of `TestHoldDependsOnTheSmallestViewSinceTheLastReport` is expected to fail. No rule can end it: the pruned roster is the same whether their last view had 16 members or 3, and in the second case they still take writes. It needs a crash under a leader before `9970e67`.

Once an upgraded network has its [key filters](key-filter.md), such a hold no longer affects content that was never announced. No test covers that together with an earlier leader.
