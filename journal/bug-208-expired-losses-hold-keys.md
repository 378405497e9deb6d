# Bug 208: losses whose records have expired hold keys together with one suspect

State: fixed

**Found by** a model that fixed [bug 149](bug-149-slow-recovery.md), in runs of `load.py`.

**How it showed.** One or two suspects kept absent content `UNAVAILABLE`, although a hold needs 3 possible holders. One server counted 23 earlier losses.

**Cause.** A saved suspect that is presumed crashed has no age. It lasts as long as any hold of its keys, and copiers inherit it.

**Fix.** During a hold, a server reads the coordinators' past views from the horizon on. It forgets a saved suspect once none of them shows that disk as a member, or its id as a suspect. No format changes. A local timer was rejected, since each restart and each copy would reset it.

**Tests.** `TestExpiredLossesHoldNoKeyWithOneSuspect` fails without the fix. Two tests get a wrong `NOT_FOUND` from a weaker rule: `TestWipedSuspectsCountUntilTheirLastWriteHasExpired` if only members count, and `TestWipedSuspectsThatJoinedAfterTheHorizonCount` if only the oldest view does. The scripts of [bug 106](bug-106-hold-ends-early.md) still pass.

`load.py` ran once with the fix, with 100 servers on a saturated machine, and **failed** on the overload of bug 149: 34 processes were unready and 516 lookups `UNAVAILABLE`, with no wrong answer. So only the simulator shows the gain.

**Cost.** A server with such a loss fetches each past view of its region, one at a time; again after a restart, or for a loss that it learns of later.

**Two horizons.** A suspect at first counted for H after its suspicion had ended, so for 2 H after its crash, which was part of bug 149. Views do not tell a suspicion that has run out from a `declare-crashed` of servers that were still taking writes. Coordinators now mark, in an optional extension, the suspects of a past view that were in no listing quorum, and those count for H from their removal. `TestLossesThatTookNoWritesCountForOneHorizon` fails without that, and `TestDeclaredSuspectsCountUntilTheirLastWriteHasExpired` gets a wrong `NOT_FOUND` if every suspect is marked.

**Limit.** A replaced disk also counts while its id is a suspect, since views name no disk of a suspect.
