# Bug 413: a catalog that moves to a new network reveals its multihashes

State: open

**Found by** a model that tested the operator's tools, in [one real run](leads.md#a-new-network-id-after-the-migration).

**How it shows.** A provider moves its catalog from a new-only network to one with a new id. Unless that one was made with `--new-only`, v1 servers get all its multihashes.

**Cause.** A new network starts in serve-both, and a provider fills every required keyspace.

**Test.** `TestCatalogFromANewOnlyNetworkRevealsNoMultihashInAnother` is expected to fail. A provider that left v1 empty would hide its records from old readers, and one that refused to start would need a new option to override that. Neither was built.
