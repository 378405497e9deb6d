# Bug 345: two cached gateways kept a withdrawn record for ever

State: fixed

**Found by** a model that tested the connectors.

**How it showed.** Two gateways named each other, each behind nginx. Both returned a record 290 s after its withdrawal, past its expiry.

**Cause.** A cache hit never reaches the gateway that would see the loop, and nginx sends no `Age`. Each gateway gave the other's cached record a new `max-age`. A stream did so even after a router's `no-store`.

**Fix.** A response with an unverified record has `max-age=0`, and so has every stream. [The options](gateway-caching-and-loops.md) are in a file of their own.

**Tests.** `TestUnverifiedRecordFollowsTheSignedOneAndIsNotCached`, `TestGatewayMergesItsSources`.

**Cost.** No proxy caches the providers of content that an upstream router adds to.
