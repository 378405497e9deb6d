# The scenario runner and the simulator

All timings are from a 32-core AMD EPYC guest that other jobs kept at a load average of 30 to 250, so CPU times are upper estimates and wall times more so.

## One engine for two worlds

Scenarios must mean the same on sockets and in virtual time. The engine is therefore single-threaded and callback-driven, against `world.World`. A blocking engine on goroutines would have read better, but cannot be made reproducible from a seed without a scheduler of its own.

The first simulated world used the `Link` hook of `virtual.Network`. It decides a message's fate once, when it is sent, so a call that began in a partition could not succeed after the heal, and a request to a restarting server was lost. `linkedHost` replaced it and retransmits until the call's timeout, as the transport does.

Every multihash of the lab starts with a marker. The privacy probe is then one substring search, with no list of content to distribute.

## Where the simulator's time goes

Signature verification is memoized by its whole input, behind `identity.WrapVerifier`. It was added before the first profile, so its gain by itself is not measured. With it, Ed25519 is not among the top entries. What remains is the protocol's own upkeep: about 24% store scans for reconciliation digests, 17% encoding and decoding, and allocation throughout. A seed with 30 servers and 80 s sent about 200,000 messages.

| Change | CPU per seed |
|---|---|
| First generator: 10 to 56 servers, mostly 21 to 32; 60 to 110 s | 11.5 s (24 seeds, load 150) |
| Mostly 9 to 26 servers; 38 to 71 s; slower probes and repair; GOGC 400 | 3.4 s (300 seeds, load 180) |
| The same, with `linkedHost` and later product changes | 2.6 s (500 seeds, load 60 to 140) |

The load differs between the rows, so they do not isolate each change. Skipping the encode and decode of messages was rejected: it is what catches shared mutable messages and codec limits.

## 60,000 servers

2,000 servers through a migration cost 119 s of CPU on one event queue, with membership leases stretched to 60 s. Most of it is filling routing tables at each start and upgrade, which no timer reduces. That extrapolates to over an hour for 60,000, so the world became parallel: shards with their own queues and random sources, advanced in windows of the smallest one-way delay. The number of shards is fixed, so the number of cores cannot change a result. On 2,000 servers and 12 threads, wall time fell from 100 s to 45 s and CPU rose from 119 s to 179 s.

Each engine event is a barrier. Spreading 61,000 starts over distinct instants made a window every 2 ms, and the run used 3.4 cores of 22. With at most 128 steps in a spread it used about 10.

The full run then passed in 24 min, with 10,300 s of CPU, 52 GB and 190 million datagrams. It got 7 cores on average, and 17 in a moment when the machine had them free. About half of the CPU goes to the first start and the first wave of upgrades. A run on an idle machine has not been timed.

`faults.json` passes in the simulator, where the protocol alone costs 14 CPU-seconds per second of the run. On real sockets with about 10 cores it collapsed, without a wrong answer: leases expired and the network never left serve-both. That file is now `simulated-faults.json`; `overload.md` and `test-changes.md` describe its replacement.

## What the first seeds found

| Symptom | Seeds of the first 500 | Cause |
|---|---|---|
| `wrong_refusal` | 146, 297 | Product: on the minority side of a split, unleased servers confirmed a refusal after the majority had stepped back. |
| `gate_not_met` | 50, 326 | Product: after an outage the census had counted no client yet, and read that as full adoption. |
| `gate_not_met` | 315 | Census noise: an old client with 2 of its 3 servers reporting weighs 2/3, which matters among 7 clients. |
| `expired_record` | 320 | Product: a slow reader trusted its clock after one equally slow responder. |
| `gate_not_met` | 314 | Product, probably: a dwell streak survived 21 s without readings. |
| `stored_record_reported_missing` | none; the runner's clock-skew test | Product: a record was discarded by a fast clock, which was corrected before the lookup ended. |
| `unjustified_step_back` | 73, 137 | The governor steps back below F+3 upgraded servers, which the checker did not know. |
| `unjustified_step_back` | 242 | Runner: a step back was recorded only when sent, and committed in the next phase. It is now recorded again when acknowledged. |
| `missing_in_split` | 427 | Runner: servers in a downgrade handoff were recorded as stopped, so a record was planted on the 23rd and 27th closest. They now count as old servers. |

The first simulated run of `mass-loss.json` had 1 of 249 announces unconfirmed after two leases. It did not recur in three runs after changes to lookups and announces, and its cause is not known.

Two later seeds reported `NOT_FOUND` for a record planted on 3 of its 20 closest *running* servers, with 2 cut off. The third was reachable but outside the replica set, because closer servers were down and still listed, or it was not listed again yet. The absence quorum counts listed servers, and an unlisted one can be in no quorum, so this is a stated limit of promise 1. The runner now plants only on leased servers that are certainly among the 20 closest listed ones. That narrows the test: it no longer exercises the limit.

## The first 10,000 seeds

`wayfern-lab seeds --first 1 --count 10000` at commit 7b39b10: 1,735,556 lookups, none with a wrong answer. Seven seeds violated a rule. Counted apart were 587 stated exceptions, 89 stale-policy cases, 5 steps after a long split and 1,597 losses of all holders.

| Seeds | Rule | State |
|---|---|---|
| 4242, 4534 | `gate_not_met` | Fixed; see `census.md`. Both pass now. |
| 6680, 6781, 7653, 9612 | `stored_with_too_few_holders` | Open. An announce was reported `STORED` with holders in v2 only, after a step back to prefer-new was installed. In the three that I looked at, the provider or servers were cut off or paused across the step. Servers acknowledge under their last policy for G, and v1 is not marked complete until H later, so old readers reach such a record through bridges; no lookup missed one. But promise 1 asks for every keyspace that the *current* phase requires. Either the checker should treat it as a stale-policy case, with an independent check of that change, or a write that skips a keyspace should need leased servers. |
| 7726 | `gate_not_met` | Open. Adoption was above the gate at the step and for over 5 of the 6 s of dwell. Probably the checker's boundary ignores clock drift, or counts servers that rejoined after a failed downgrade as old. |

904 seeds had an indefinite answer outside faults. Of six such seeds from another batch, two had a lookup during which the only record expired, and one had lost too many disks for a quorum. The rest are not diagnosed.

## The second 10,000 seeds

At 4bb3274, after the rewrite of reconciliation, renewal, the store and lookups: 1.73 million lookups, and two seeds with a violation. Both were fixed in the product.

| Seed | Rule | Cause | Change |
|---|---|---|---|
| 6470 | `missing_in_split` | A never-confirmed record had 3 holders in v2 and lost all its holders in v1, under the first policy of new-only. That policy still requires v1, so a step back marked v1 complete again at once, and an old reader missed the record. By the phase's definition it was stored. | A mark's timer now also restarts under a *phase* that skips the keyspace. A reversal within that one policy therefore costs a horizon of bridged reads, as a later one always did. `TestReversalBetweenTwoPolicies…` expects the cleared mark, and the model's state counts in `phase-rules.md` predate this. |
| 9540 | `gate_not_met` | The only old client of three took a new id. The first was gone from the census before it could be retained, and the second not counted yet, for two readings; the dwell was 1 s. | A forward dwell lasts at least two heartbeats and a renewal. That is the dwell of a development network already. Retaining a client after one reading was rejected, since a client that is briefly counted twice would then block a step for L + G. |

Seed 102 failed on an intermediate commit through the checker, which took a paused server for paused after its restart.

At 15db5d2 the same 10,000 seeds have no violation. 638 have an indefinite answer outside faults, against 904 before. Of 15 such seeds that I read at 940b74d, 5 had only a record that expired during its lookup, which is now answered. Others had lost most of their disks or were a few servers above the smallest quorum; about half are not diagnosed.

## faults.json is the original again

The file that saturated 32 cores, kept as `simulated-faults.json`, passes unchanged on real sockets at 86ba558 on the idle machine, with 3,900 s of CPU. It replaces the lightened one, so v2 is sparse at the start and the first cutover follows a split again. On about 17 cores of the busy machine, at 15db5d2, it collapsed from 60 s on, without a wrong answer.

## Readiness (from docs/devnet.md at `64d3a27`)

A server is ready when it has a settled lease and has caught up in each of its keyspaces; an announce is then confirmed at once. Settling takes one lease, which is most of the time of `up`, `add` and each upgrade batch. `--ready-timeout` (default 2m) bounds each wait.

`start`, `add`, `upgrade` and `downgrade` only wait for the API to answer, with a warning, if no majority of coordinators or fewer than `fault_count` + 3 servers are running. While other servers are stopped, `start` waits at most 15 s and then warns. So a network that is down can be started peer by peer, in any order.

Measured on a 32-core Linux virtual machine that had other load, with 40 servers, 4 clients and 3 coordinators:

| Command | Time |
|---|---|
| `devnet up` | 4.8 s; up to 12 s with ten networks running at once, or confined to 2 cores |
| `devnet up` after `kill -9` of every process | 1.3 s; up to 8 s under the same conditions |
| `devnet upgrade --to 1`, from half upgraded | about 20 s, and new-only is installed after 23 s |
| `make demo`, without the build | 42 s |

## Measured runs (from docs/lab.md at `be4638e`)

These are from a 32-core AMD EPYC guest that was shared with other jobs, so times are upper estimates.

| Command | Result | CPU | Wall time | Memory |
|---|---|---|---|---|
| `run lab/scenarios/simulated-60000.json --simulate` | No violation in 28,284 lookups; all 3,500 announces `STORED` | 10,300 s | 24 min on 7 cores | 52 GB |
| `run lab/scenarios/faults.json` | No violation in 32,781 lookups; outside faults, all 6,746 stored ones `FOUND`, all 10,577 absent ones `NOT_FOUND` and all 5,528 announces `STORED` | 3,900 s | 4.3 min on an idle machine | 6.7 GB |
| `seeds --count 10000` | No violation in 1,733,515 lookups. Counted apart: 669 stated exceptions, 96 stale-policy cases, 15 steps after a long split and 1,670 losses of all holders. 638 seeds have an indefinite answer outside faults. | not measured | under 4 min on 160 cores of other machines | not measured |

On real sockets `faults.json` uses 16 cores on average and more at its peaks. On 20 shared cores, leases expire and the run misses its targets and phases.

## The simulator (from docs/lab.md at `be4638e`)

It runs the production state machines of peers and coordinators, on the stores' own logic in memory. Every message is encoded and decoded, split into datagrams, and retransmitted under the transport's own timers and budget.

Callbacks take no time, unless the scenario has `machines`. Each peer then runs the production event loop, with its lanes and shedding. Its socket readers, timers, loop and workers take turns on the machine's cores, as goroutines do, and pay a fixed CPU time for each packet, handshake, callback and received byte of records. Full sockets and links drop packets. The journal compares the model with real runs.

From 400 peers, it divides the nodes among 96 shards, plus one for each coordinator, and runs them on all cores in windows of half the smallest RTT (at least 1 ms). The result does not depend on the number of cores.

| Not simulated | Consequence |
|---|---|
| The coordinators' CPU time, garbage collection, slow disks and rate limits | Capacity is an estimate, and comes mostly from `packet_time`. A collapse lasts longer than in real runs. |
| Handshakes, encryption and QUIC | First contact costs no extra round trip, and byte counts are estimates. |
| Unsynced writes | A power loss equals a crash. |
