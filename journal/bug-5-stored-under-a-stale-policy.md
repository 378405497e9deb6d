# Bug 5: a cut-off provider got STORED without a required keyspace

State: fixed

**Found by** a model's review of the journal and documents.

**How it showed.** For up to G after a policy added a required keyspace, a provider that was cut off with a write quorum was confirmed without it. That held for resumed v1 writes and for the step to prefer-new.

**Cause.** The status showed a policy once leased servers had it, but servers acknowledge writes for G after their lease.

**Fix.** The provider cannot learn the policy, and must not write v1 on a guess. So providers get the policy as before, and the coordinators report the phase, the required keyspace and `installed_policy` only once it is [enforced](bug-1-v1-writes-beyond-a-split.md). Only the loss of v2's members, or a step back that cancels prefer-new, issues a further policy meanwhile; `installed_policy` can then show the pending one early, while `governor` does not. A model that tested this fix showed the same for a step back during a resumption, which now waits. If the last enforced policy and the latest share no keyspace, `governor` shows none as required. A single peer's status shows what that peer writes.

**Tests.** `TestCutOffProviderIsStoredOnlyWithEveryKeyspaceThatTheStatusRequires`, for both cases and that step back. The checker's excuse is gone. The tester's `known_bugs.py 5` can no longer set up: it waits 60 s for the status to require v1, with a G of an hour. The Go test replaces it.

**Cost.** None while fewer than 3 servers are silent and the leader is unchanged. Otherwise the report, and a step back during a resumption, come up to 1.05 (L + G) later.
