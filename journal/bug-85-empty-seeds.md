# Bug 85: a wiped coordinator left new clients without seeds

State: fixed

**Found by** a tester (a model) of the coordinators.

**How it showed.** A coordinator with an empty disk that had not caught up answered `GetSeeds` with no servers. New clients that had asked it first stayed unready.

**Cause.** The empty list was a success, and a client keeps to the coordinator that answered last.

**Fix.** A coordinator without any epoch answers busy, so the call moves on. An outdated roster has the same effect once its servers are gone, and cannot be refused, because without a majority every roster is outdated. So a client whose last seeds led to no reply asks another coordinator.

**Tests.** `TestEmptyCoordinatorLeavesSeedsToAnother` and `TestClientLeavesACoordinatorWhoseSeedsAreAllGone` fail without the fix. The tester's script `empty_coordinator_answers_seeds.py` passes. Each control passes too.

**Cost.** An isolated client makes a key agreement with each coordinator instead of one.
