# Bug 90: an unreachable server that made many lookups stayed listed

State: fixed

**Found by** a model that tested stress and request guards.

**How it showed.** Behind a new firewall, a server with 300 lookups/s stayed listed and ready.

**Cause.** The event loops that it had added for its lookups still reached its port, and counted as other peers.

**Fix.** No request from a server's own host counts as evidence, unless the network is on loopback. The host is recognised by the advertised address, and the fix of [bug 140](bug-140-secondary-address-stays-listed.md) covers the added loops at any address.

**Tests.** `TestRequestsFromItsOwnHostKeepNoServerListed`. The tester's `busy_server_stays_listed.py` passes, with and without the trigger.

**Cost.** In a network on one host with another address than loopback, each server is dialled back every 6 probe intervals.
