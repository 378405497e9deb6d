# Bug 65: an unresolved coordinator put 127.0.0.1 into every record

State: fixed

**Found by** a model that tested stress and request guards.

**How it showed.** A provider restarted while the name of coordinator 0 did not resolve, and renewed all records with a loopback address.

**Cause.** The default address was the source address of the route to coordinator 0, even if that had no address.

**Fix.** The address is saved in `source-ip.state`. While the route to coordinator 0 is unknown, local or of another family, the saved address stays if an interface has it, or if there is no other route. Only otherwise do the other coordinators and the bootstrap servers count, with loopback last.

A first version ranked all routes equally. A model that tested it found that a short outage of the uplink then published a LAN address for good.

**Tests.** `TestDefaultAddressDoesNotDependOnACoordinatorsName`. The tester's `loopback_provider_address.py` passes, with and without the trigger.

**Cost.** One fsync when the address changes.
