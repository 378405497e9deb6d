# Bug 228: statuses hid a stalled disk

State: fixed

**Found by** a model that tested deployment, disks and monitoring.

**How it showed.** A single coordinator with a frozen or full disk kept `wayfern_coordinator_leader` at 1, so `WayfernNoLeader` stayed off. A server with a frozen disk said that no coordinator had answered.

**Cause.** Only another coordinator deposes a leader. A server's renewal had no error while its write was pending.

**Fix.** A coordinator that does not vote reports that it does not lead. A server names a write that has outlasted `renew_interval`.

**Tests.** `TestSingleCoordinatorWithAStalledDiskReportsNoLeader`, `TestServerNamesItsStalledDisk`.

**Cost.** None.
