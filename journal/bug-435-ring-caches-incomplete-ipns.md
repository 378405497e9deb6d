# Bug 435: a cache in a ring of gateways kept an incomplete IPNS answer

State: fixed

**Found by** a model that tested real processes.

**How it showed.** Three gateways formed a ring, and only a router of the first had a name. After one request to the first, nginx in front of the second answered 404 for that name.

**Cause.** The third gateway got 508 from its only router, and answered 501. The second took that for a router without IPNS, and let caches keep an answer that lacked the rest of the ring. A gateway also dropped `Wayfern-Partial` from another's IPNS record, and with it the short lifetime.

**Fix.** A gateway without another source passes the 508 on to the gateway that asked, whose answer then has `max-age=0`. Other callers still get 501. A partial IPNS record stays partial.

**Tests.** `TestIPNSAnswerThatLacksTheRestOfARingIsNotCached`, `TestRingWithoutAnIPNSRouterDoesNotServeIPNS`, `TestGatewayForwardsTheNewestValidIPNSRecord`.

**Cost.** Such answers are not cached.
