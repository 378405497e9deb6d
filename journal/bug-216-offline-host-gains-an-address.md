# Bug 216: an address that an offline host gained replaced its real one

State: fixed

**Found by** a model that tested the clients and connectors, with a real Kubo.

**How it showed.** An offline host took a link-local address, or started a container bridge, and Kubo made a provide call. The link returned with its former address, which the records no longer had.

**Cause.** The fix of bug 185 took any new private address for a replacement.

**Fix.** Nothing is replaced while the host has no route to the network. A link-local address never replaces another, nor does a private one of this host that is not the source of such a route. For 2 minutes after an outage only such a source does, since Kubo caches its list. Two models that tested the fix found the first and the last of these rules missing.

**Tests.** `TestOnlyAnAddressWithARouteReplacesALostOne`, `TestOfflineHostKeepsItsLastRoutedAddress`, `TestCachedListJustAfterAnOutageReplacesNoAddress`.

**Cost.** The routes are checked every 10 s, so a shorter outage can go unnoticed. After a move of an interface that Wayfern does not use, the former address stays beside the new one for `record_lifetime`. A Kubo that is offline while its peer has a route is covered only for the interfaces that the peer sees.
