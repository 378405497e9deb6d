# Bug 394: a default provider address stayed at a lost IPv4 address

State: fixed

**Found by** a model that tested the clients.

**How it showed.** After the coordinators had moved to IPv6, a client on `0.0.0.0` changed its IPv4 address. Its records kept the former one, also after a restart.

**Cause.** Once it had saved an IPv4 address, the client ignored every route to an IPv6 address, and so took itself for offline.

**Fix.** All routes count. The saved address stays while an interface has it. Otherwise a route of its family comes first, and then any other.

**Tests.** `TestDefaultAddressLeavesALostIPv4Address`, `TestSourceIPChangesOnlyOnEvidence`.

**Cost.** A host that loses only its IPv4 address for a while moves its records to IPv6, which renews them.
