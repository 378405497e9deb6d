# The cold start of 20,000 peers

Problem: at bf15479, `scale.json` collapsed on 32 idle cores from about 45 s, before any lookup. 80% of 45,000 calls/s timed out, and 4,761 peers never became ready. All runs below are single ones.

## Causes

The simulator reproduces it with 2,000 peers on four slow cores. Counts by type in a calm start showed 150,000 walk queries and 70,000 probes in 297,000 calls, or about 130 calls for each join. At 333 joins/s that is the machine's capacity. The rest comes from reading the code:

- A client seeded at its start, again at the first seed's reply, and again because its first heartbeat's walk had found nobody. It also walked to its own position in each keyspace, and again whenever the network had doubled. It has no use for those neighbors.
- Only lookups started the limiter, so a peer without one was never congested, and went on trying relays.
- A silent peer may send 2 queries/s from its retry budget. For 20,000 peers that is the rate of the collapse.
- Under congestion no server seems near, which made each refresh seed again.

## What each step gave

Simulated time until all 2,000 peers are ready; a calm start takes 76 s. The steps build on each other. `speed` is that of `machines`, for 625 peers a core.

| Step | Speed 0.2 | Speed 0.14 | Calm: walk queries; probes; `GetSeeds` |
|---|---|---|---|
| Before | 1,051 never; suspected split | | 150,500; 69,700; 8,200 |
| `flow.Pacer` spaces probes, fills and refresh walks | 121 s | | |
| Clients join by referrals, and seed once | 103 s | 161 s | 89,000; 47,300; 4,400 |
| A threshold raises the level by 3; handoffs, pings and a client's first relay wait | 100 s | 146 s | |

At speed 0.1 the second step still failed, and the third was not run. In the calm simulation the median latencies of warm and cold clients moved by 3% or less. The p99 of cold clients is the same, except for 917 to 1,024 ms in one row of 75 lookups. Simulated `faults.json`, `cut-links.json`, `mass-loss.json` and `mute-majority.json` pass.

`scale.json` on real sockets, on an otherwise idle guest:

| Code | Cores | Time that they waited for the host | Ready | Right lookups |
|---|---|---|---|---|
| Second step | 32 | 63 s | 76.4 s | 76.7%; suspected split |
| Third step | 32 | 1,317 s | 76.5 s | 64.3%; suspected split |
| ae18da1: the third step, with later changes to lookups | 32 | 12 s | 76.4 s | 99.63%; no split. Stopped after the last lookup. |
| ae18da1, cold start only | 16 | 0.4 s | 108.8 s, with 1,259 timeouts in 2.5 million calls | |

**The cold start is fixed, and the scenario still misses 99.9%.** Its lookups begin together with 100 upgrades a second. In the best run, 708 of 710 failures fell into 20 s of that wave, at 31 of 32 cores. Afterwards it needs 26 to 28. A profile of a tenth of the scenario is flat: system calls 27%, of which part belongs to the scheduler's 14%, garbage collection 9% and key agreements 7%.

Once lookups saturate the cores, readers with one lookup in 15 s still amplify the load: in the worst run a lookup made about 34 reads, 18 walk queries and 7 view requests.

## Rejected

- **A window for upkeep.** One call of each of 20,000 peers is already too much, so the pacer bounds the rate.
- **Thresholds as the only signal, and priorities for upkeep.** A server sees 12 to 25 queries/s here, too few for its shedder, and a refusal costs the same key agreement as an answer. Neither was built.
- **Hedges 750 ms later under congestion.** Right lookups in a simulated overload went from 67% to 74% at one speed, and from 18% to 15% at another.

Not tried: a third pause for a refused lookup, which might outlast the wave but would raise the p99 of answered lookups under overload.
