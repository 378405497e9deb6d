# Bug 20: servers or a relay can forge the census

State: partly fixed; the rest shown impossible

**Found by** a model's review of the journal and documents.

**How it showed.** Three servers of a region can report any number of clients. A relay could attest a new subnet for each invented client.

**Cause.** No count has a proof, and a relay is trusted for the caller's address.

**Fix.** At each server, all relayed heartbeats share the weight of one subnet.

**Impossible:** colluding servers. Membership is open and identities are free, so one operator's servers and clients look like those of many.

**Tests.** `TestRelayedHeartbeatsWeighAsOneSubnet`. `TestThreeColludingServersCauseNoStep` is expected to fail.

**Cost.** A server counts at most `max_clients_per_subnet` clients that reach it only through relays.
