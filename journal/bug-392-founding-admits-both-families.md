# Bug 392: a new network admitted servers of both IP versions

State: fixed

**Found by** a model that tested real processes.

**How it showed.** With coordinators listed by name, 8 IPv4 and 3 IPv6 servers that started together were all listed. An IPv4 client got `UNAVAILABLE` for absent content.

**Cause.** Only committed members showed the network's IP version, and there were none yet.

**Fix.** Pending joins count while there is no member, so the first server decides. The others are refused with the reason.

**Tests.** `TestServersThatJoinInTheFirstEpochHaveOneAddressFamily`.

**Cost.** None.
