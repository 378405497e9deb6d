# Bug 230: container bridges displaced a host's only reachable address

State: fixed

**Found by** a model that tested the clients and connectors, with signed provide calls.

**How it showed.** A host with 8 container bridges moved from public addresses to a private one. The lost addresses and the bridges filled the list of 16, without the new address. 16 bridges do the same alone.

**Cause and fix.** Among private addresses, the lowest won. The one that last routed to the network now does, and then a lost one. Models that tested earlier versions showed that an outage, and a restart during one, forgot it.

**Tests.** `TestBridgesDisplaceNoAddressWithARoute`, `TestOfflineHostKeepsItsLastRoutedAddress`.

**Cost.** A route lookup for each coordinator, when a list exceeds its limit.
