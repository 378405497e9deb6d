# Bug 232: packets for powered-off hosts filled the send buffer

State: fixed

**Found by** a model that tested the clients and connectors.

**How it showed.** With Linux's default `wmem_max`, 3 of 20 servers on a gateway's subnet lost power. At 36 lookups a second, about 97% were `UNAVAILABLE` while those servers were listed and had no ARP entries. A server's own lookups failed too.

**Cause.** Linux charges the socket up to 208 KiB for each unresolved neighbor, and the buffer has 416 KiB. Once full, it dropped the packets for live servers ([bug 194](bug-194-full-send-buffer-stalls-the-loop.md)).

**Fix.** Two rules apply to every socket on Linux while over a quarter of its buffer is occupied:

- Packets whose next hop the kernel lists as unresolved are dropped, except one short message that restarts the resolution.
- If the buffer has been full, a host that has not answered for 1 s gets 2 packets every 1 to 3 s. This rule ends 10 minutes after the last packet that it, or a full buffer, has dropped.

In the same scenario, all 3,240 lookups succeeded.

**Routers.** The first rule at first looked only at the destination. Behind a powered-off router the buffer could then fill, until the kernel discards the packets after 3 s. With that rule alone, 125 of the 3,240 lookups failed. Starting it at a quarter of the buffer still left 87, because the buffer filled before a host had been silent for 1 s. The socket now asks the kernel for each destination's next hop, and keeps it for 10 s. It does so only with a backlog and an unresolved neighbor. That scenario was not rerun. The second rule remains for hosts where netlink fails, and for routes with several next hops.

With a server in the gateway's role, on loaded cores, 405 of 1,440 lookups failed before the fix, and 0, 0, 28 and 93 in four runs after it. Those were refused for overload, and no sample showed a full buffer. One of three controls, which keep the ARP entries, had 24 such refusals.

**Tests.** `TestUnresolvedNeighborsDoNotFillSendBuffer` and `TestSilentHostsDoNotRefillSendBuffer` each fail without their rule. `TestUnresolvedRouterDoesNotFillSendBuffer` fails without the next hops.

**Cost.** One `ioctl` and one `getsockopt` for every 16 packets. Above a quarter of the buffer, every write makes them, and the neighbor table is read at most every 20 ms. The effect on throughput was not measured.
