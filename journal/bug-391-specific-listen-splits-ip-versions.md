# Bug 391: a peer that listened on one address could not call the other IP version

State: fixed

**Found by** a model that tested the real programs with `mixed_address_families`.

**How it showed.** Eight servers listened on their IPv4 addresses, and four joined with IPv6. Absent ids were `UNAVAILABLE` through the eight, their announces reached 8 of 12 holders, and another such server did not become ready. No answer was wrong.

**Cause.** The socket for calls is bound to the IP address of `listen`, so that others see that source. It cannot send to the other IP version, and each refused packet counted as lost.

**Fix.** At its first call to the other version, such a peer opens one more socket for calls. It is bound to the unspecified address, or to loopback if the peer listens there, and serves no requests. If the host lacks that version, calls time out as before, and can be relayed.

**Tests.** `TestLoopOnASpecificAddressCallsBothIPVersions` fails without the fix. The reproduction on real processes passes.

**Cost.** One socket, in the peers that need it. Its packets are not sent in batches.
