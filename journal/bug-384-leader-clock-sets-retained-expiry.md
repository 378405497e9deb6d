# Bug 384: the leader's clock alone set the retained expiry

State: fixed

**Found by** a model that tested real processes with offset clocks.

**How it showed.** With the leader's clock an hour behind while `record_lifetime` was lowered, a withdrawal expired before the lease that it hid, and the record came back. With the clock an hour ahead, joiners later rejected stored withdrawals, and stayed unready for a horizon.

**Cause.** Only a majority of the coordinators' clocks must be right, but the leader computed `Retained.Expiry` from its own. The legacy deadline had the same mistake.

**Fix.** The leader already collects every coordinator's time for policy timestamps. It now keeps the time on which a majority agree within 2ε, and uses that. Without such a majority it refuses a change of parameters that retains anything.

**Tests.** `TestOneWrongClockDoesNotSetTheRetainedExpiry` and `TestParametersAreNotLoweredUnlessAMajorityOfClocksAgree` fail without the fix.

**Cost.** No message. A new leader refuses such a change for about one epoch.
