# Bug 333: a provider that stopped after an announce forgot its v1 copies

State: fixed

**Found by** models that tested real processes.

**How it showed.** A provider stopped within 10 s of an announce, and returned after v1 writes had stopped. It withdrew the id only in v2, and old readers streamed it until its expiry.

**Cause.** What v1 holds was noted after the write, and saved with the next periodic save.

**Fix.** It is saved before the write, normally in the commit that adds the ids; see [the design](ending-withdrawals.md).

**Tests.** `TestProviderThatCrashesAfterAnAnnounceWithdrawsInV1` fails without the fix.

**Cost.** One more commit before a write that the last save did not foresee: the first of a run in a best-effort keyspace, one after a change of the policy, or one in v1 that begins with a policy check.
