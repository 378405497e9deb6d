# Handshakes and fsyncs in the simulator

Problem: a first contact takes two round trips on real sockets, and took one in the simulator. An occasional client meets mostly new servers, so its simulated latencies were about half of the real ones. Offloaded work took a fixed time whatever it wrote, so no run could have a slow disk.

## Design

| Question | Choice | Rejected |
|---|---|---|
| Handshake | Packets that can be lost, shared by the calls that wait for one session. A session ends after 30 minutes, or with a reset from a restarted server. | A fixed delay on the first call: it has no loss, no packets and no load. |
| Its CPU time | 113 µs at each end: a key generation of 27 µs and two key agreements of 43 µs. | The former 70 µs, which predates forward secrecy. |
| Fsyncs | The stores in memory count their commits. Offloaded work waits two fsyncs of 0.5 ms for each, and concurrent work shares them. | A delay for all work outside the lane of reads, as before: it charged scans, and charged three commits as one. |
| `simulation.Cluster` | Unchanged. Its tests script their own delays and claim no latency; `simtest.Network.AddHandshakes` adds the round trip where it matters. | |

A relayed call still needs no handshake, and a write is visible to reads before its fsync ends.

## Baseline

`wayfern-lab run lab/scenarios/calibration.json --seed N`, with `--processes 3` or `--simulate`, on 3 cores of a shared Intel Xeon guest, with the protocol of `9970e67`. Medians in ms, for seeds 1, 2 and 3. A cohort has 69 to about 300 lookups of each kind.

| Median | Real sockets | Simulator | Difference of the means | Former simulator, seed 1 |
|---|---|---|---|---|
| old clients, first provider | 45, 53, 65 | 47, 51, 52 | −9% | 38 |
| old clients, absent | 492, 482, 471 | 486, 493, 456 | −1% | 273 |
| new clients, first provider | 66, 54, 53 | 53, 52, 63 | −2% | 38 |
| new clients, absent | 536, 520, 512 | 509, 496, 500 | −4% | 292 |
| gateways, first provider | 42, 43, 42 | 41, 42, 41 | −3% | 38 |
| gateways, absent | 270, 256, 250 | 255, 255, 250 | −2% | 254 |
| cold clients, first provider | 403, 390, 388 | 372, 374, 396 | −3% | 204 |
| single announces | 401, 427, 453 | 389, 422, 438 | −2% | 229 |
| packets, in thousands | 522, 506, 512 | 554, 549, 544 | +7% | 429 |

No constant was fitted to these runs. Single runs of the clients' first provider differ by up to 20%, as the real runs do among themselves: that median lies between the lookups that need a handshake and those that do not. An fsync is too short to show in this table, and its 0.5 ms is a guess; a synced write of 4 kB took 1.3 ms while the machine was busy.

## After prekeys and intents

The same commands at `6ad50214`, with `--processes 2` on 2 cores of a shared AMD EPYC guest. All six runs passed.

| Median | Real sockets | Simulator | Difference of the means |
|---|---|---|---|
| old clients, first provider | 39, 43, 43 | 38, 41, 42 | −3% |
| old clients, absent | 280, 279, 289 | 293, 275, 292 | +1% |
| new clients, first provider | 38, 43, 47 | 38, 43, 42 | −4% |
| new clients, absent | 294, 296, 296 | 293, 293, 303 | 0% |
| gateways, first provider | 39, 42, 42 | 38, 42, 41 | 0% |
| gateways, absent | 263, 252, 249 | 269, 254, 248 | +1% |
| cold clients, first provider | 212, 209, 215 | 206, 207, 208 | −2% |
| packets, in thousands | 492, 499, 498 | 533, 532, 531 | +7% |

The largest difference in one seed is 11%, for the new clients' first provider.

## What the model then showed

- [Bug 8](bug-8-lapse-under-overload.md), with the new action `slow_disk`.
- [Bug 300](bug-300-probes-time-out-in-a-cold-start.md), in an overloaded cold start.
