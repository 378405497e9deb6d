# Bug 165: a server that was cut off from all coordinators lost its lease

State: fixed

**Found by** a model that ran the simulator's tests with other seeds ([bug 26](bug-26-seed-dependent-tests.md)).

**How it showed.** With 15% of the links cut, and those from one server to every coordinator, that server's lease lapsed in 4 of 24 seeds, although most servers could have relayed its renewal.

**Cause.** Since [bug 75](bug-75-leader-cut-from-servers.md), coordinators take turns with servers as relays to a coordinator. Their turns used 2 of a call's 4 attempts, so two unlucky servers ended the search. Later renewals joined that search until its timeout.

**Fix.** Up to 2 attempts through coordinators come in addition to the 4. Allowing only one of the 4 had been tried first, and 3 of 48 seeds still failed.

**Tests.** `TestAttemptsThroughCoordinatorsCostNoAttemptThroughAServer`, and seeds 2 and 11 of `TestBrokenLinksCostNoAnswerAndNoLease`, fail without the fix. With it, no lease lapsed in 64 seeds.

**Cost.** A search for a crashed coordinator makes up to 6 attempts instead of 4, within the same budget.
