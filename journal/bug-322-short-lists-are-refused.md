# Bug 322: a list with a short timeout is refused in part during a coordinator outage

State: open

**Found by** a model that recorded clients' histories on real processes.

**How it shows.** Lists of about 190 stored ids had a timeout of 2 s, and only coordinators failed. On unshared cores 24 of 27,995 lookups were `UNAVAILABLE`, and on shared ones 1,549 of 31,963. Single lookups alone had no failure in 9,723. No answer was wrong.

**Cause.** Not traced. [The check](promise-check.md#lists-with-a-short-timeout) has the runs and a guess.

**Fixed part.** The reason named only what was left of the timeout after the wait for the limiter, which could be negative. It now names the whole one (`TestReasonNamesTheWholeTimeoutOfALookupThatWaited`).

**Test.** None for the refusals. In the simulator, 190 simultaneous lookups with a timeout of 2 s were all `FOUND` before, during and after an outage of all coordinators, with round trips of 2, 40 and 140 ms. That run had no CPU limit.
