# Bug 50: a starting provider wrote multihashes in new-only

State: fixed

**Found by** models that tested the migration and servers.

**How it showed.** With no fault, a provider that started during a change of the coordinators, had a reordered network file, or started beside a server that had also missed the step, put its multihashes on every v1 replica.

**Cause.** `CheckPolicy` succeeded if any server answered its walk: also with a policy that the provider could not verify, and also a server that had never had a lease.

**Fix.** Only a reply under a verified policy counts, from a server with a lease or within the write grace of one, as in [bug 1](bug-1-v1-writes-beyond-a-split.md). The status of a provider that waits says why.

**Tests.** `TestProviderThatCannotVerifyThePolicyHidesIDs`, `TestProviderBesideARestartedServerHidesIDs`. The testers' `coordinator_change_discloses_multihash.py`, `unverifiable_policy_discloses_multihash.py` and `nearby_stale_server_passes_policy_check.py` pass, with and without the trigger.

**Cost.** Such a provider's announces wait, and can end `UNCONFIRMED`.
