# Bug 65: an unresolved coordinator put 127.0.0.1 into every record

State: fixed

**Found by** a model that tested stress and request guards.

**How it showed.** A provider restarted while the name of coordinator 0 did not resolve, and renewed all records with a loopback address.

**Cause.** The default address was the source address of the route to coordinator 0, even if that had no address.

**Fix.** All resolved coordinators and bootstrap servers count, and loopback comes last. The address is saved in `source-ip.state`, and changes only on evidence that it is outdated. So a start without DNS or without a route keeps it.

**Tests.** `TestDefaultAddressDoesNotDependOnACoordinatorsName`. The tester's `loopback_provider_address.py` passes, with and without the trigger.

**Cost.** One fsync when the address changes.
