# Bug 322: a list with a short timeout is refused in part during a coordinator outage

State: fixed

**Found by** a model that recorded clients' histories on real processes.

**How it shows.** Lists of about 190 stored ids had a timeout of 2 s, and only coordinators failed. On unshared cores 24 of 27,995 lookups were `UNAVAILABLE`, and on shared ones 1,549 of 31,963. Single lookups alone had no failure in 9,723. No answer was wrong.

**Cause.** Without leases a bulk lookup proves nothing, so all ids start their own lookups at once. Late replies lowered the reader's limit below 4, which stopped its previews. A lookup that still waited at half of its timeout then ended without a packet. That was traced in the simulator; [the check](promise-check.md#lists-with-a-short-timeout) on real processes was not repeated.

**Fix.** A waiting lookup always runs its [first stage](first-providers-first.md), under a limit of its own. The reason also names the whole timeout, instead of what was left after the wait (`TestReasonNamesTheWholeTimeoutOfALookupThatWaited`).

**Test.** In `TestListsWithAShortTimeoutAreFoundWithoutCoordinators`, 567 of 760 lookups fail without the fix.

**Cost.** None beyond that of [bug 378](bug-378-failure-at-peak-traffic.md).
