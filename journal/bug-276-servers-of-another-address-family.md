# Bug 276: servers that advertise IPv6 degrade a network of IPv4 peers

State: fixed

**Found by** a model that tested network paths.

**How it showed.** A dual-stack coordinator listed servers with IPv6 addresses, while the 12 other servers and the client had only IPv4. With 3 such servers absent content was `UNAVAILABLE`, and with 6 every announce was `UNCONFIRMED`. They reported ready, and nothing named the cause. Stored records were still found.

**Cause.** A server is listed once any peer reaches it, the coordinator included. It then counts in the quorums of peers that cannot call it.

**Fix.** Every peer must call the coordinators, so it has the IP version of their listed addresses, whatever else their hosts have. The leader refuses a server of another version, with a reason that names `advertise` and the parameter `mixed_address_families`. If all coordinators are listed by name, the members' version counts. A server that was listed with its version keeps it, so an upgrade loses no member.

A check by members was rejected: it misses IPv4-only clients, and could block joins during a split.

**Test.** `TestServersOfAnotherAddressFamilyDoNotPreventNotFound` fails without the fix.

**Cost.** A network whose peers all have both versions must set the parameter before it adds servers of the second.
