# Bug 276: servers that advertise IPv6 degrade a network of IPv4 peers

State: not reached

**Found by** a model that tested network paths.

**How it showed.** A dual-stack coordinator listed servers with IPv6 addresses, while the 12 other servers and the client had only IPv4. With 3 such servers absent content was `UNAVAILABLE`, and with 6 every announce was `UNCONFIRMED`. They reported ready, and nothing named the cause. Stored records were still found.

**Cause.** A server is listed once any peer reaches it, the coordinator included. It then counts in the quorums of peers that cannot call it.

**Why it is open.** No fix was tried. The coordinator's own address does not show which families the peers have, and a check by members would still miss IPv4-only clients. A rule that lets members refuse a server could also block joins during a split. The remedy is to restart those servers with an IPv4 `advertise`.

**Test.** `TestServersOfAnotherAddressFamilyDoNotPreventNotFound`, marked as expected to fail, models the families with cut links.
