# Power loss and partitions on separate machines

The question: do real partitions and real power loss, under load, ever lose a `STORED` record or give a wrong answer? The check was written by a model that did not write the product, from the design and the docs, against commit 8acf352.

**Safety held: no wrong answer, and all 37,395 `STORED` records were found at the end. Liveness did not: at the higher of two loads the network never recovered from the loss of a third of its servers.**

## Promises to clients

| Promise | Check | Run 1 | Run 2 |
|---|---|---|---|
| A `STORED` record is never `NOT_FOUND`, also in a split | each lookup | held | held |
| It survives power loss | `probe verify` | 29,845 of 29,845 | 7,550 of 7,550 |
| A withdrawn record stays findable until it expires | half the providers withdrew every `STORED` record, so that they could not resend a lost one | 14,955 found | 3,774 found |
| Only announced providers, with their addresses and unexpired | each returned provider | held | held |
| One phase at a time, after its gate | polled policies and true adoption | no step | 2 steps |
| In new-only an old reader is refused, never served or told "missing" | two old clients, one on each side of the split | | 340 refused, 2 `UNAVAILABLE` |
| 99.9% success outside faults | checker | **missed**: 93.8% of absent lookups | 100% |
| Announces recover within two leases | timeline | **missed** | held |
| `NOT_FOUND` within a minute of a heal | timeline | **missed** | 15 s |
| Privacy, pacing, holders on disk, step back, expiry, a complete v2 | not visible through the API, or not run | | |

## Method

18 virtual machines, 55 cores, MTU 1500, about 2 ms round trip. Twelve 4-core machines each ran 5 servers and 5 clients (`GOMAXPROCS=2`), half of each on `wayfern-v1`. Five ran one coordinator each. One ran `probe watch` and was spared. Traffic went through tunnels that used up to a tenth of each machine, and processors differ by up to a factor of 2, so the latencies are only indicative. A power loss kills the processes and drops writes that were not fsynced; it reached all machines within 0.7 s.

Parameters were the production ones (L = 10 s) except: `write_grace` 20 s, `record_lifetime` 2 h, `dwell` 10 s, `reading_interval` and `heartbeat_interval` 2 s, no subnet cap, `await_complete` off. The load was [`probe load`](../docs/probe.md): one CID per announce, 30% of lookups for absent content.

## Run 1: 120 announces and 300 lookups a second, serve-both

| Time, s | Fault | Result |
|---|---|---|
| 96-125 | none | p50/p99: `FOUND` 8/19 ms, `NOT_FOUND` 7/18 ms, `STORED` 15/32 ms |
| 126-163 | power loss of two random machines and one coordinator, in turn | 57 absent lookups `UNAVAILABLE`; nothing else failed |
| 181-216 | power loss of a third | from 185 s **to the end**, no absent lookup was answered; by 225 s no announce was confirmed |
| 246, 281, 294 | power loss of everything, for 4 s | announces confirmed again, but p50 3 s; `FOUND` p50 1.5 s; all cores busy |
| 331-376, 416-441 | half and half, the coordinators' majority on either side | no announce confirmed from 400 s to 660 s |
| 476-496, 526-561 | one-way split; coordinators cut off | |
| 581-599, 626-651 | a third paused; 40-60 ms delay with 5% loss, reordering and duplicates | membership between 37 and 60 |
| about 700 | lookups cut to a tenth | 60 members by 734 s; announces confirmed, p50 0.35 s |
| 777 | load stopped | 1 of 60 servers ready at 816 s, 3 at 900 s, after the final lookups; cores still busy |

199,735 lookups, 12,728 of them for stored records in a split; 0 violations. 98.8% of stored lookups inside faults were `FOUND`, the rest `UNAVAILABLE`. 46,609 announces ended `UNCONFIRMED`. Every fault after 181 s hit an overloaded network, so it tested safety but gave no recovery time.

### Why it collapsed

The profiles and counters are measured. The causal chain comes from reading the code and was not tested by a fix.

1. **Lookup retries amplify.** A lookup without an absence quorum asks every non-authoritative replica again, with a full read, at least twice a second until its timeout. A new client with 5 lookups a second received 2.7 MB/s. Reads took 31% of a server's CPU, and share one work queue with catch-up, which they wait for.
2. **Write retries amplify.** One unconfirmed announce makes the provider renew its whole catalog. Stores took 25% and renewal scans 13%.
3. **Overload expels healthy servers.** The health checks of a lease renewal time out, and each expulsion adds an epoch to catch up on.
4. **Catch-up runs once per past epoch and source.** Without readers it still filled every core: range summaries took 35%, mostly in one Pebble `Get` of lease state per record.

My first guess was that the lookups alone kept it down. Cutting them to a tenth brought back membership and announces, but not absence; that is how the fourth cause showed.

## Run 2: a new network at a quarter of that load, through the migration

Run 1's network was not ready for an upgrade, so this run started afresh. The lower load does not excuse run 1, which must be repeated unchanged after the fixes.

| Time, s | Event | Result |
|---|---|---|
| 48-75 | rolling upgrade to 75% of servers | no failed call, apart from those to a restarting client |
| 87 | power loss of everything, while prefer-new was pending | every answered call right; 60 servers ready within 7 s of the start; installed at 105 s |
| 106-135 | rolling upgrade of all but two clients | no failed call, as before |
| 151-176 | half and half, while new-only was pending | installed at 164 s, during the split; 2 stored lookups `UNAVAILABLE`; announces at once, absence 15 s after the heal |
| 236 | power loss of everything | 60 servers ready within 4 s of the start |
| 266-301 | power loss of a third | announces slow but confirmed within 10 s; absence after 25 s, before the servers returned |

27,366 lookups, 0 violations. Before the first power loss, p50/p99 were `FOUND` 9/112 ms, `NOT_FOUND` 8/88 ms and `STORED` 18/164 ms. Only 2 announces were in flight at this run's power losses, against 2,055 in run 1.

A mistake of mine: run 1's histories were still in the directory that `verify` read, so it also asked for 29,845 CIDs that nobody had announced, and exited 1. Joining its history with the announces showed that those were exactly the misses, and that all 7,550 records of run 2 were found with the right provider. They are left out of the counts above. `verify` now refuses a history of another run.

## Spend

21.2 core-hours: 55 cores for 23 minutes.
