# Bug 343: a relayed call failed after a NAT rebinding

State: fixed

**Found by** a model that tested the real programs behind a NAT.

**How it showed.** Six old clients reached most servers only through a relay, and their NAT mappings expired between two heartbeats. They found content, but left the census, and the network stepped at 62%.

**Cause.** A `Relay` request is anonymous, but needs a validated address. The caller sent the token of its former address, which it took for valid. The transport ran the request like any anonymous one, and the event loop refused it. The caller then gave up that relay.

**Fix.** The transport answers such a request with a retry, which carries the new token, as it does for an authenticated one. An uploaded request counts as validated, since its ticket went only to its address. Other anonymous requests still run at once.

Repeating the call in the caller would have worked too, but the clients that matter here are the ones that nobody upgrades. Clients of earlier releases already follow a retry.

**Tests.** `TestCallIsRelayedAfterNATRebinding` fails without the fix. `TestAnonymousCallValidatesItsAddressAfterNATRebinding` has one packet, several, and an upload. The reproduction on real processes passes, with 16 of 16 clients counted.

**Cost.** One round trip to the relay after each rebinding.
