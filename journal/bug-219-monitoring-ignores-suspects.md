# Bug 219: monitoring showed a healthy network while suspects prevented all writes

State: fixed

**Found by** a model that tested deployment, disks and monitoring.

**How it showed.** After 6 of 20 servers crashed together, 0 of 50 announces were `STORED`. But `wayfern_spare_members` was 6, `WayfernTooFewServers` stayed off, and the status page called every range healthy.

**Cause and fix.** Since the fix of bug 10 the write quorum counts suspects. The metric and the survey did not, and now do.

**Test.** `TestMonitoringShowsThatSuspectsPreventWrites`.

**Cost.** None.
