# Bug 20: servers or a relay can forge the census

State: fixed for large networks; the rest shown impossible

**Found by** a model's review of the journal and documents.

**How it showed.** Three servers of a region can report any number of clients. A relay could attest a new subnet for each invented client.

**Cause.** No count has a proof, and a relay is trusted for the caller's address.

**Fix.** At each server, all relayed heartbeats share the weight of one subnet.

Neighbors corroborate each other, so a count is now also bounded by the whole network: 8 × (the median count + 1). Client ids are hashes, so no server exceeds that by chance.

| Bound | Result |
|---|---|
| None | 3 servers of 2,000 move the share by 99.8 points. |
| On the counts that argue for a step | No false step, but invented old clients would still block one for good. |
| The same on all counts | Rejected by reasoning: real old clients that crowd on some servers would vanish, and open the gate. |
| That bound for a step. Against one, the higher of it and 3 times the count of the sixth busiest server, or of the busiest 0.5% | Chosen: at most 1.32 points for 3 servers and 2.26 for 5, over false counts of every size, with 2,000 servers and 20,000 clients. The error falls with the network's size. |

**Impossible:** in a small network, a few real clients look like a false report. Three servers can add 8 clients, which outweighs 4. Many colluding servers can move any census, and 6, or 0.5% of all, can delay a step. [Admission](admission.md) limits who runs servers.

**Tests.** `TestRelayedHeartbeatsWeighAsOneSubnet`, `TestThreeColludingServersCauseNoStep`, `TestColludingServersCannotMoveTheCensusOfALargeNetwork`, `TestCrowdedClientsCauseNoStepBack`.

**Cost.** A server counts at most `max_clients_per_subnet` clients that reach it only through relays. Clients that choose ids on a few servers are undercounted in the direction that delays a step.

**Test of what remains.** `TestThreeColludingServersCauseNoStepInASmallNetwork` is expected to fail.
