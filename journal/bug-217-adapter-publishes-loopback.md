# Bug 217: a short link outage left a libp2p host's records with only loopback

State: fixed

**Found by** a model that tested the clients and connectors, with a real go-libp2p host.

**How it showed.** After an outage of 12 s, the records had only 127.0.0.1 for 60 s, and the catalog was renewed twice.

**Cause.** The adapter published every list of the host, which caches its interfaces for a minute.

**Fix.** Followed addresses take the rule of bug 185. One that is lost without a replacement stays while the host has no route to the network, and for 2 minutes more.

**Test.** `TestFollowedAddressOutlastsALinkOutage`.

**Cost.** An address that a host gives up is published for 2 minutes longer.
