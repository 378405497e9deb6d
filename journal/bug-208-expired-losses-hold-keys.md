# Bug 208: losses whose records have expired hold keys together with one suspect

State: fixed

**Found by** a model that fixed [bug 149](bug-149-slow-recovery.md), in runs of `load.py`.

**How it showed.** One or two suspects kept absent content `UNAVAILABLE`, although a hold needs 3 possible holders. One server counted 23 earlier losses.

**Cause.** A saved suspect that is presumed crashed has no age. It lasts as long as any hold of its keys, and copiers inherit it.

**Fix.** During a hold, a server reads the coordinators' past views from the horizon on. It forgets a saved suspect once none of them shows that disk as a member, or its id as a suspect. No format changes. A local timer was rejected, since each restart and each copy would reset it.

**Tests.** `TestExpiredLossesHoldNoKeyWithOneSuspect` fails without the fix. Two tests get a wrong `NOT_FOUND` from a weaker rule: `TestWipedSuspectsCountUntilTheirLastWriteHasExpired` if only members count, and `TestWipedSuspectsThatJoinedAfterTheHorizonCount` if only the oldest view does. The scripts of [bug 106](bug-106-hold-ends-early.md) still pass.

`load.py` ran once with the fix, with 100 servers on a saturated machine, and **failed** on the overload of bug 149: 34 processes were unready and 516 lookups `UNAVAILABLE`, with no wrong answer. So only the simulator shows the gain.

**Cost.** A server with such a loss fetches each past view of its region, one at a time; again after a restart, or for a loss that it learns of later.

**Two horizons.** A suspect counts for H after its suspicion has ended, so for 2 H after its crash, which is part of bug 149. `206819b` counted one that was in no listing quorum for H from its removal, and is undone. A model that tested it got a wrong `NOT_FOUND`: such a suspect takes no provider's write, but still takes records by repair from later suspects. `TestFormerSuspectHoldsKeysWithLaterSuspectsOfItsSide` fails with that commit, and `TestLossesThatTookNoWritesCountForOneHorizon` is expected to fail.

**Limit.** A replaced disk also counts while its id is a suspect, since views name no disk of a suspect.
