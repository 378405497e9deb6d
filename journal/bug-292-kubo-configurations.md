# Bug 292: the manual's Kubo configuration published no IPNS record, and a DHT router stopped its announces

State: fixed

**Found by** a model that tested the clients and connectors.

**How it showed.** With the manual's configuration, `ipfs name publish` succeeded and published nothing. With a DHT router added, nothing was announced.

**Cause.** Kubo wraps its routers with `IgnoreError`, so no status code can fail a publication. If any router is a DHT, it uses its sweeping provider, which calls only that DHT.

**Fix.** The manual's configurations give IPNS a DHT router, and set `Provide.DHT.SweepEnabled` to `false`. A peer that is asked to publish its own name has a warning in its status.

**Tests.** `TestKuboConfigurationsOfTheManualAnnounceAndPublish` runs the manual's commands, changed only to a DHT on loopback. `TestStatusExplainsTheCallsOfAMisconfiguredKubo`.
