# Bug 78: one lease of an earlier lifetime blocked every copy

State: fixed

**Found by** a tester (a model) of the operator's tools.

**How it showed.** `record_lifetime` was lowered during a long split, and a cut-off provider announced one id. After the heal no server could catch up.

**Cause.** A copy applied the limit for a provider's own writes, and ended at the first lease beyond it. A receiver with a slow clock refused a whole pushed page for the same reason.

**Fix.** Pulls and members' pushes accept a lease up to the network's time, plus the longest lifetime that is in force, retained or in the network file, plus 3ε. A longer one is left out; the session moves all other records and then fails.

Skipping such a record silently would be unsafe, since a source sends only the longest lease, which may hide a confirmed one. Accepting any expiry would let a faulty member fill stores for good.

**Tests.** `TestLeaseAcceptedUnderAnEarlierLifetimeIsCopied`, `TestServerWithASlowClockTakesAHandoff` and `TestLeaseBeyondEveryLifetimeStopsNoOtherRecord` fail without the fix. `lower_lifetime_during_split.py` and its control pass.

**Cost.** A faulty member can spread a lease of the longest such lifetime.

[Bug 206](bug-206-retention-ends-at-the-heal.md) had the same effect after the end of a retention.
