# Bug 366: a rebuild without a disk refused every server

State: fixed

**Found by** a model that tested the operator's procedures.

**How it showed.** All coordinators lost their disks. After `network rebuild`, no server with a routable address rejoined if the operator's key had been replaced, or if the servers had joined before certificates were required.

**Cause.** Only the coordinators' roster said that those servers were admitted.

**Fix.** The survivor fetches the last views from the servers that have called it, and verifies the lost coordinators' signatures. The routable members of the newest view of each region keep their admission for a horizon, and so do the removed servers of the survivor's own roster. For one lease after its start, the survivor refuses a rebuild while some region has shown no view.

Two other rules were rejected. Admitting every server that calls during the outage admits strangers. Accepting a former operator's certificates would let a stolen key issue new ones.

A server that the last views do not list, such as a suspect, still needs a valid certificate. One whose certificate a former operator has signed rejoins without an owner, until it gets a new one.

**Tests.** `TestRebuildWithoutADiskKeepsTheAdmissionOfListedServers` has 100 servers that restart during the outage. One that is down rejoins later, and a stranger and a server with only an outdated view are refused.

**Cost.** A rebuild sends up to 16,384 more queries. Its snapshot has the extension 106 if it keeps such an admission, so all coordinators must run this version before such a rebuild.
