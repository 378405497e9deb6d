# Bug 216: an address that an offline host gained replaced its real one

State: fixed

**Found by** a model that tested the clients and connectors, with a real Kubo.

**How it showed.** An offline host took a link-local address, or started a container bridge, and Kubo made a provide call. The link returned with its former address, which the records no longer had.

**Cause.** The fix of bug 185 took any new private address for a replacement.

**Fix.** A link-local address replaces nothing. Nor does a private address of this host that is not the source of a route to the network.

**Test.** `TestOnlyAnAddressWithARouteReplacesALostOne`.

**Cost.** After a move of an interface that Wayfern does not use, the former address stays beside the new one for `record_lifetime`. A Kubo in another network namespace than its peer is not covered, since the peer cannot see its interfaces.
