# Bug 210: ids added during a fill of v1 later reached v2 without pacing

State: fixed

**Found by** a model that tested the fixes of the provider, on real processes (2 of 2 runs).

**How it showed.** An old provider added 8,000 ids in serve-both while it filled v1. After the next step forward they reached v2 in about 1 s instead of 60 s. It came with the fix of bug 202.

**Cause.** Announces skipped v2, but its rotation was still running, so it was not told that it lacked ids.

**Fix.** An announce starts a fill in each rotation whose keyspace the policy does not name. A first fix did so after renewals too, and restarted the pace; a second tester found that the rotation then never paused.

**Tests.** `TestIDsAddedDuringAFillOfV1ReachV2AtThePaceOfAFill` fails without the fix.

**Cost.** That rotation sends whole records for one lap.
