# Bug 218: a lost address stayed for the file's record lifetime

State: fixed

**Found by** a model that tested the clients and connectors.

**How it showed.** After `network set record_lifetime`, Kubo's lost address was removed too early or too late.

**Cause and fix.** `ReportProviderAddresses` read the network file. It now reads the configuration in force.

**Test.** `TestLostAddressStaysForTheRecordLifetimeInForce`.

**Cost.** One call to the event loop for each provide call.
