# Bug 145: a downgraded provider filled v2 at once at the phase step

State: fixed

**Found by** a tester (a model) of the clients.

**How it showed.** A provider ran `wayfern` and then `wayfern-v1` in serve-both. At the step to prefer-new its 5,000 ids reached v2 within 4 s, and its status said at risk. No release has the bug.

**Cause.** The saved v2 schedule was kept until the next policy, by which time it was overdue.

**Fix.** The schedule of an unwritten keyspace ends once servers have confirmed the policy.

**Tests.** `TestDowngradedProviderDropsTheScheduleOfAnUnwrittenKeyspace`.

**Cost.** None.
