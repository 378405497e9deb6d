# Bug 341: the later clients of a large subnet were not counted

State: fixed

**Found by** a model that tested the real programs.

**How it showed.** With `max_clients_per_subnet` at 2, 32 upgraded clients started in one subnet, and then 20 old ones. The share read 100% instead of 62%, `migration blockers` listed nobody, and the network reached new-only.

**Cause.** A server kept 16 times the cap in sessions for each subnet, and 65,536 in all, and ignored every other heartbeat. The same mistake had three more forms. A client's weight was rounded down, to 0 in a subnet of over 8,000. The coordinators rounded an old weight below a sixth of a client to none. And when the old clients of a capped subnet were cut off, the upgraded ones took over their part of the cap, which outweighed what the coordinators had retained.

**Fix.**

- The limit of a subnet applies only once half of the table is in use, so counts are exact up to 32,768 clients at one server.
- Clients without a session count by the rate of their heartbeats, for each subnet and version, and as at least one. `blockers` lists them with the release `unknown`.
- A weight is rounded once for each subnet and version, and never to 0. The coordinators round no fraction toward a step.
- The coordinators assume that the weight of missing clients has been taken over. A first fix in the servers caused bugs [437](bug-437-restart-forgets-the-shared-cap.md) and [438](bug-438-departed-clients-dilute-a-subnet.md).

**Tests.** `TestLateClientsOfALargeSubnetCountByVersion`, `TestOverflowOfManySubnetsIsBounded`, `TestCutOffClientsOfACappedSubnetCountAfterServersRestart` and `TestOneOldClientAmongManyOfItsSubnetCountsByItsWeight`. The reproduction on real processes passes.

**Cost.** One subnet can now occupy half of the table, about 5 MB by the table's own estimate. Beyond a limit, counts are estimates that follow a change within three heartbeats, a rotating identity counts like a steady one, and no providers are listed.
