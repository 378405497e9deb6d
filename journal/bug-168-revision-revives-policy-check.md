# Bug 168: a raised heartbeat interval revived an expired policy check

State: fixed

**Found by** a model that tested the fixes of deadlines and paging, from a lead of the tester of migration.

**How it showed.** A provider reached only the coordinators across the step to new-only. The operator raised `heartbeat_interval` and `probe_interval`, and ran `network show` there. The provider's next multihashes reached v1 stores.

**Cause.** The age of the last check was compared with the present parameters, which arrived without the policy.

**Fix.** A check lasts for the shorter of the time that applied when it was made and the present one.

**Tests.** `TestRaisedHeartbeatIntervalRevivesNoPolicyCheck` fails without the fix. The tester's `raised_heartbeat_revives_check.py` and its control pass.

**Cost.** At most one further check after such a revision.
