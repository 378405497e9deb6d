# Finding and warning the old peers

**Problem.** The status said that 7% of the clients were old, but not who could be asked to upgrade. An old peer learned of the migration when its lookups were refused.

## Who collects the lists

| Design | Cost | Fault |
|---|---|---|
| Servers add subnets and releases to their renewals | Estimated: about 30 rows of 40 B in each of 20,000 renewals a second, always | The coordinators would hold every old client's subnet, and their status is public. |
| The leader asks every server on request | 60,000 calls on the one process that must not stall | The same knowledge, for a while |
| The process at `--api` asks every server, with an operator's signature | None until the command runs | Servers must know the operators; [roles in revisions](operator-roles.md) give them that. |

The third is built. The authorization names the asking process, so a server cannot replay it against other servers. Replies name no client that only reads. Exact counts would need ids or hashes of ids to remove duplicates; dividing the sum by 3 needs neither. With 1% of the servers crashed, the simulated sweep finds all 60,000 subnets, and at least 99% of the 600,000 clients.

Records do not say which software wrote them, and a scan of 60 million would cost as much as a pass. So an old client puts the size of its catalog in its heartbeat. That misses offline providers, and trusts the provider, as the census does.

## Measurements

A throwaway program ran `blockers.Start` against stub servers, each with the real event loop, transport and its own UDP sockets, on loopback. Each reply had 30 groups, and every client its own subnet. The sweep had one core, and the servers another. Three runs each.

| Servers | Groups | Sweep | Its CPU time | Sorting, JSON and decoding | Peak memory |
|---|---|---|---|---|---|
| 60 | 600 | 19 to 24 ms | 16 to 17 ms | 2 ms | |
| 6,000 | 60,000 | 1.9 to 2.1 s | 1.6 to 1.9 s | 0.2 s | |
| 60,000 | 600,000 | 20.1 to 22.2 s | 18.1 to 19.2 s | 2.3 to 2.7 s | 392 to 482 MB |

The cost is linear, 0.3 ms for each authenticated first contact. An anonymous read in the first packet would be cheaper, but then anyone who saw an authorization could use it. In virtual time with 200 ms round trips, 1% silent servers and a leader that pauses for 6 s, 60,000 servers take 27 s. The largest report is 61 MB, so its client has no limit of 64 MiB.

## The warning

A policy is signed, but each one costs an installation and delays the next, and a dwell can start and end with every reading. So the notice is an unsigned field of grants and heartbeat replies, which can cause nothing but a warning. A grant without one has no added byte. A client follows 2 of its 3 servers.

## The adoption chart

The chart showed the share that decides forward steps, which counts a restarting server as old. Twelve restarts of 40 servers drew dips from 75% to 72.5%. A point now keeps the previous share while that lies between the two estimates of the reading. The cost is that a real fall of the client share shows only after L + G, as it does at the step-back gate.
