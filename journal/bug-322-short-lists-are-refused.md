# Bug 322: a list with a short timeout is refused in part during a coordinator outage

State: open

**Found by** a model that recorded clients' histories on real processes.

**How it shows.** Lists of about 190 stored ids had a timeout of 2 s, and only coordinators failed. On unshared cores 24 of 27,995 lookups were `UNAVAILABLE`, and on shared ones 1,549 of 31,963. Single lookups alone had no failure in 9,723. No answer was wrong. The reason can also name a negative timeout, if the id's time ran out in the queue.

**Cause.** Not traced. [The check](promise-check.md#lists-with-a-short-timeout) has the runs and a guess.

**Test.** None.
