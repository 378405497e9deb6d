# Bug 463: a partial result had withdrawn records if most replicas were slow

State: fixed

**Found by** seed 4375074 at `97d59ac3`, as `withdrawn_record_returned`, which a model traced. A tester, also a model, then paused 17 of 20 real replicas for 2.5 s: 26 of 32 lookups returned the withdrawn provider before the fix, and none after. After a pause of 6 s, the checks have failed, and all do.

**How it showed.** On slow machines, a lookup returned two providers that had withdrawn over 30 s earlier. Two or three holders still had a live copy, and 22 had the withdrawal. The result was marked partial.

**Cause.** A lookup checked its claims for withdrawals only once it had a quorum. If no further provider arrived for half a request timeout, it ended with unchecked claims, although the other 17 reads had not timed out. The code is in `fc6a40cf` too.

**Fix.** That end also waits for the checks. A result has an unsettled claim only at its limit, at its timeout, or once the checks have failed.

**Wrong guess.** Half a request timeout for the checks would halve the cost, but the test's replicas answer later than that.

**Tests.** `TestSlowReplicasSettleAClaimBeforeThePartialResult` fails without the fix. The seed passes, but any change of timing alters it. The lookups of `TestRecordsAreRenewedOnEverySurvivorOfAnOutage` now run concurrently, since in series they outlasted the records.

**Cost.** While most of a key's replicas are silent, a `FOUND` ends one request timeout later, and sends each a check. On real processes it took 4.6 s instead of 1.6, and through bridges 5.6 s instead of 2.6. Through bridges, 3 dead replicas already cost 4.6 s instead of 2.6, probably because a check restarts the idle timeout. The first provider is streamed as before. No run at full size has this fix.
