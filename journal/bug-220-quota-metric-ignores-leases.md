# Bug 220: no alert fired for stores at their lease quota

State: fixed

**Found by** a model that tested deployment, disks and monitoring.

**How it showed.** With every server at `max_lease_bytes` no announce was `STORED`, but `wayfern_store_quota_used_ratio` was 0.000004.

**Cause and fix.** The metric counted only entries. It is now the larger of the shares of both quotas.

**Test.** `TestQuotaMetricCountsLeaseBytes`.

**Cost.** None.
