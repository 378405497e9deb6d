# Bug 171: a lookup that had started in v1 kept reading there in new-only

State: fixed

**Found by** a model that tested the fixes of deadlines and paging, from a lead of the tester of migration.

**How it showed.** An offline reader started a lookup with a long timeout, and was paused across the step. On resuming it sent 6 to 10 v1 reads, for a prefix that no server had seen.

**Cause.** The policy was consulted only before a search started, and after replies to that lookup. Timers and held queries came first.

**Fix.** The router asks before it sends each query of an earlier keyspace's search. The search stops if the policy has dropped that keyspace, or if no server has answered within the age of a policy check. Another starts once the policy is known.

A first attempt demanded a valid policy check throughout. Without coordinators it restarted the search every few seconds, and `TestFailingLookupCostsAFewCalmOnes` failed with 99 requests against a limit of 66.

**Tests.** `TestLookupThatIsPausedAcrossNewOnlySendsNothingMoreInV1` fails without the fix. The tester's `started_search_reads_v1.py`, which includes its control, passes.

**Cost.** After such a silence, the v1 search begins again.
