# Bug 152: servers of an earlier release ended the check of a restored catalog

State: fixed

**Found by** a model's reading of the provider's code, as a lead. A test confirmed it; it was not run on separate processes.

**How it showed.** With 6 of 8 servers answering as `e1c6e05` does, readers kept the address of a later run after its provider was restored from a backup.

**Cause.** The check counted any two replies, also those without the list of stored leases.

**Fix.** Only replies with the list count. A region that has fewer than two is asked again.

**Tests.** `TestCatalogCheckIgnoresServersThatReportNoLeases` fails without the fix.

**Cost.** Until two replicas of a region are upgraded, the provider asks all of them once after a start, and then those of one region in every 1/16 of `reannounce_interval`.
