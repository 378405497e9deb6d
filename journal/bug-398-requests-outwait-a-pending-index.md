# Bug 398: requests waited for a pending index beyond their timeout

State: fixed

**Found by** a code review of `6739bd8b`, by a model. It was not run on real processes.

**How it showed.** While a restarted store built its index, writes, audits and comparisons waited without a limit. They held capacity in lanes that the other keyspace shares, and all ran once the build had ended.

**Cause.** `RunWhenIndexed` ignored the caller's timeout.

**Fix.** It refuses a request as busy once its caller has timed out.

**Tests.** `TestRequestWaitsForAPendingIndexOnlyUntilItsTimeout` fails without the fix.

**Cost.** A write whose caller has given up reaches that server by a retry or by repair.
