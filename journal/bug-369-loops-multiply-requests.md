# Bug 369: loops of routers multiplied requests

State: fixed

**Found by** a model that tested the connectors, and a model that compared the code with the sources of Kubo and boxo.

**How it showed.** One lookup made 95,000 requests among 8 gateways that name each other, and 1,025 through a Kubo node that uses its own gateway.

**Cause.** `Cdn-Loop` had only a request's own path, so a lookup followed every path. Kubo drops that header.

**Fix.** A lookup has an id in that header, and a gateway forwards it once. A probe with a random key detects a router that drops the header and asks back, which then gets 2 running requests for a key. A request beyond the limit of hops gets 503, where its 508 had let a long chain report absence. [The options](gateway-caching-and-loops.md) are in a file of their own.

**Tests.** `TestLookupUsesEachLinkOfAMeshOnce`, `TestLoopThroughARouterThatDropsHeadersEndsEarly`, `TestLongChainOfGatewaysNeverReportsAbsence`, `TestRequestThatAProxyRetriesIsServedAgain`, `TestConcurrentLookupsOfOneKeyAllReachARouterWithoutALoop`.

**Cost.** A gateway remembers up to 131,072 lookups. A third concurrent request for one key can wait 250 ms for a probe, once in 10 s. In a loop through Kubo, concurrent callers of one key get a partial list or 503.
