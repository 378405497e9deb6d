# Bug 169: a saved policy of another network was trusted

State: fixed

**Found by** a model that tested the fixes of deadlines and paging, from a lead of the tester of migration.

**How it showed.** A client's directory moved to a `--new-only` network, and only `owner.state` was deleted. The client kept its serve-both policy, which had the higher sequence, and wrote multihashes to v1.

**Cause.** A saved policy needed no valid certificate, since the coordinators' keys may have changed since.

**Fix.** The state must be of the peer's network ([bug 181](bug-181-refreshed-file-drops-policy.md)). Otherwise the peer starts as a new one does, and waits for the policy.

**Tests.** `TestPolicyThatAnotherNetworkSavedIsIgnored` fails without the fix. The tester's `foreign_saved_policy.py` and its control pass.

**Cost.** None.
