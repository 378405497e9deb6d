# Bug 233: servers that crashed with the leader joined an earlier hold

State: fixed

**Found by** a model that tested deployment, disks and monitoring, on real processes (`leader_losses_add_suspects.py --hold`, 2 of 2 runs; its control passes).

**How it showed.** 3 of 10 servers had been replaced, and were held. The leader then crashed twice with 2 servers, which were replaced too. The suspects rose to 5 and to 7, and announces were `UNCONFIRMED` with 10 ready servers.

**Cause.** Only the lost leader knew that those servers had confirmed [spreads](bug-3-staggered-splits.md) for the 3, and had reported a view without them. Its successor took all as one split.

**Fix.** Once all neighbors have confirmed their spreads for a loss, the leader replicates that, in the extension of [bug 213](bug-213-election-extends-a-hold.md). The search for a lost listing quorum also uses the replicated views.

**Tests.** `TestServersThatCrashWithTheLeaderJoinNoEarlierHold` fails without the fix, and `TestSpreadReportCoversOnlyItsLossAndTheMembersOfItsEpoch` has the boundaries. The script and its control pass.

**Cost.** A few bytes in the log for each crash.

**Limit**, by reading. An election still discards the confirmations within a lease of the removal, or while a neighbor owes its spread, as among full servers. That can only cause a hold.
