# One scenario on many machines

Problem: the engine decides everything in one place, and 1,000 machines must not depend on a control connection, least of all through a split.

| Option | Verdict |
|---|---|
| One engine that calls workers on every machine | Rejected. 40,000 lookups a second and every result would pass through one process, and a real partition would cut the calls too. |
| Compile the scenario into a schedule per machine | Rejected. It is a second engine. |
| The same engine on every machine, in planned time | Chosen. An operation on a node ends at once in planned time, and only its own machine carries it out. Load draws from a second random source. |

Planned time fits the checker's ordering rule for free: a start, a stop or a fault is recorded before it takes effect. The risk is a decision that depends on a real result, so each history ends with a hash of all operations. No run has diverged. A history is about 48 kB a machine for 13 minutes, because background records are only counted.

## Runs of scale-production.json

| Commit | Machines | Result |
|---|---|---|
| 5fb8a29 | 20 | No wrong answer in 13,626 lookups. From the first upgrades on, no bulk announce was confirmed and `NOT_FOUND` never returned. Memory grew from 14 to 55 GB in all, and 4 machines ran out. This was before reconciliation by fingerprints, the send window and the bound on downloads. |
| 4bb3274 | 10 | No wrong answer. Memory stayed under 52 MB a process on average. `NOT_FOUND` was lost with the split and did not return. |
| 4bb3274 | 100 | The same, but it was lost from the first wave of upgrades on. The machines stayed saturated and sent about 100 MB/s for 8 minutes after bulk writes had nearly stopped, which is several times the stores. |

The checker printed `PASS` for the second run, because its hold never ended and so everything was inside a fault. That now misses a target. `catch-up-at-size.md` continues with the cause.
