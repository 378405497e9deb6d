# Bug 197: a default Go client published no address in an IPv6 network

State: fixed

**Found by** a model that tested Kubo, the adapter and the CLI under faults, as a lead.

**How it showed.** The client announced, but warned that it had no route, and its records had no address. This came with the fix of bug 65.

**Cause.** Routes to IPv6 servers were skipped for the listen address `0.0.0.0`, although calls go to both families.

**Fix.** They count, unless the peer has already published an IPv4 address.

**Test.** `TestNetworkOnIPv6` fails without the fix.

**Cost.** None.
