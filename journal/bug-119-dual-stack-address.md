# Bug 119: a coordinator's restart put an IPv6 address into the records of an IPv4 socket

State: fixed

**Found by** a model that tested the operator's tools.

**How it showed.** Coordinator 0 had an A and an AAAA record. After it had been down for 20 s, about a third of the providers renewed their catalogs with an address that nobody could dial.

**Cause.** The resolver moves to a name's next address after a failed call, and the default address followed that one entry.

**Fix.** The rule of [bug 65](bug-65-loopback-address.md), which also ignores destinations that the socket cannot send to. A first version switched to the route of another coordinator, and the script still showed 4 of 12 providers with a changed address.

**Tests.** `TestDefaultAddressDoesNotDependOnACoordinatorsName`, `TestSourceIPChangesOnlyOnEvidence`. The tester's `dual_stack_name_changes_provider_address.py` passes, with and without the trigger.

**Cost.** None beyond that of bug 65.
