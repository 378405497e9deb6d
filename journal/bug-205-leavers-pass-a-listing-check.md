# Bug 205: servers that had left let others pass a listing check

State: fixed

**Found by** a model that read the fix of [bug 180](bug-180-writes-after-a-leave.md). It was shown in the simulator, and not on real processes.

**How it showed.** Of 17 servers, 3 crashed and 6 stopped gracefully, and all 9 restarted beyond a split. After the hold of the 3 had ended, they took a new record, for which no reader waits.

**Cause.** The leavers refused writes themselves, but their replies counted in the others' listing checks. They are no suspects, so the coordinators saw no listing quorum.

**Fix.** From its leave until the coordinators accept its disk, a server names no view epoch in its reply to a query that asks only for the view. It still sends a newer view.

**Test.** `TestServersThatLeftCountInNoListingCheck` fails without the fix.

**Cost.** If 10 of a key's replicas restart gracefully during a coordinator outage, the others are a minority: they take no new record, and renew only for G.
