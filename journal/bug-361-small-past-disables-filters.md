# Bug 361: a network that had been small had no filter coverage

State: fixed

**Found by** a model that tested real processes.

**How it showed.** 8 servers ran for one horizon, and 24 joined. The loss of 6 then made never-announced content `UNAVAILABLE` for the whole hold. A v2 that starts with 2 of 40 servers had the same gaps in the simulator.

**Cause.** A joiner must cover every epoch of the last H + K. For a view with under 19 members it needs that view, which shows its smaller quorum and its replicas. Coordinators pruned views after H, and servers did not ask for older ones.

**Fix.** Pruning keeps the views with under 20 members until the filter horizon, at most 4,096 for a keyspace, and `GetHistory` answers from them.

| Option | Why not |
|---|---|
| Keep the whole history for H + K | A production coordinator's 1.2 GB would become about 4 GB, for views that no filter needs. |
| Keep only the member counts | It needs a new message, and names no displaced server to pull from. |
| Let servers report the quorum | One faulty server could lower it. |

**Tests.** `TestFiltersCoverViewsThatWereSmallBeforeTheHorizon` fails in all three cases without the fix. `TestSmallViewsOutlastTheHistoryUntilTheFilterHorizon` checks snapshots and the end of the retention.

**Cost.** Up to about 5 MB a keyspace on a coordinator, computed from the limit. Snapshots have the optional extension 104, which earlier releases skip. A server whose gap is older than H asks a coordinator once in each round, and those rounds slow to one in each `repair_interval`. Views that an earlier release has pruned stay lost.
