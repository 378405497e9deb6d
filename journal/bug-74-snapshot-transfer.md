# Bug 74: a large Raft snapshot never reached a coordinator

State: fixed

**Found by** a tester (a model) of the coordinators.

**How it showed.** With a snapshot above 6.8 MB, a wiped coordinator never returned, and a lagging one reported ready although no epoch could commit with its vote.

**Cause.** Chunks counted against `max_peer_request_rate`, and any failed chunk restarted the transfer at offset 0. Readiness asked only for a leader and a vote.

**Fix.** The rates exempt authenticated requests of coordinators, which also covers the batches of relayed renewals. A failed chunk is sent again at half the size, down to 16 KiB, so a link below 1 Mbit/s works too; the receiver accepts repeated bytes. A follower whose epoch is more than a lease behind the leader's is not ready.

**Tests.** `TestSnapshotCrossesALossyOrSlowLink` and `TestLaggingCoordinatorIsNotReady` fail without the fix; `TestRateLimitsExemptOnlyAuthenticatedCoordinators` covers the exemption. The tester's script `snapshot_exceeds_rate_limit.py --quick` passes. Its 20-minute form, with 16 MB, was not run. Each control passes too.

**Cost.** A transfer to a coordinator that has crashed is given up after six failed calls instead of one.
