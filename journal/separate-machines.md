# Power loss and partitions on separate machines

The question: do real partitions and real power loss, under load, ever lose a `STORED` record or give a wrong answer? The check was written by a model that did not write the product, from the initial design and the docs, against commit 8acf352.

**Safety held: no wrong answer, and all 37,395 `STORED` records were found at the end. Liveness did not: at the higher of two loads the network never recovered from the loss of a third of its servers.**

**Run 3 repeated run 1 after the first fixes (85a3654). Safety held again, with 34,841 of 34,841 records found. Announces now survive the loss of a third, but the network still collapses after the splits and recovers only when the load stops.**

**Runs 5 and 6 repeated it after the redesign in `reconciliation.md`, and passed: `NOT_FOUND` was back within 2.4 s of the end of every fault, and announces at once.**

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

Parameters were the production ones (L = 10 s) except: `write_grace` 20 s, `record_lifetime` 2 h, `dwell` 10 s, `reading_interval` and `heartbeat_interval` 2 s, no subnet cap, `await_complete` off. The load was [`probe load`](../docs/lab.md#probe): one CID per announce, 30% of lookups for absent content.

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

## Run 3: run 1 repeated at 85a3654

Same machine sizes, load, fault plan and seed. Times are aligned with run 1's. The load ran unreduced until 61 s after the last fault.

| Time, s | Fault | Result |
|---|---|---|
| 96-125 | none | p50/p99 of `NOT_FOUND`: 8/21 ms for old readers, 10/28 ms for new ones |
| 126-163 | power loss of two random machines and one coordinator, in turn | 231 absent lookups `UNAVAILABLE` (run 1: 57); nothing else failed |
| 181-216 | power loss of a third | 93 announces `UNCONFIRMED` in the first 5 s, then none until 331 s; absence recovered 25 s after the loss |
| 216-246 | the third returns | **absence lost again**: 12% of absent lookups answered at 221-236 s; 47 of 60 servers ready at 243 s |
| 246, 281, 294 | power loss of everything, for 4 s | 47 or 48 servers ready within 5 s of each start; at 322 s, 11 of the returned third had still not caught up; 48% of absent lookups answered at 321-331 s |
| 331-376 | half and half | half of the announces confirmed in the split, 93% after it with p50 3-8 s; **no `NOT_FOUND` from 331 s to the end**; healthy servers expelled from 397 s |
| 416-441 | half and half, reversed | after the heal, no server ready and under a quarter of announces confirmed until the load stopped |
| 476-651 | the remaining four faults | no recovery between them; 42 members a minute after the last; cores saturated |
| 712 | load stopped | 60 members after 12 s; 60 servers ready after 132 s, of which the final lookups took 63 s (run 1: 3 ready after 123 s) |

| | Run 1 | Run 3 |
|---|---|---|
| Lookups, and those of stored records in a split | 199,735; 12,728 | 207,182; 13,793 |
| Violations | 0 | 0 |
| `STORED` records found at the end | 29,845 of 29,845 | 34,841 of 34,841 |
| Inside faults: stored lookups `FOUND` | 98.8% | 98.6% |
| Inside faults: absent lookups `NOT_FOUND` | 13.0% | 17.7% |
| Inside faults: announces `STORED` | 31.7% | 46.8% |
| `NOT_FOUND` within a minute of a heal | **missed** | **missed** |
| Announces recover within two leases | **missed** | held after power loss, **missed** after the splits |

**The checker prints `PASS`, which is no evidence of liveness.** The load ended 1 s after the last recovery allowance, so nearly the whole collapse counts as inside faults. Its recovery times for absence after the third and the first two total power losses (19, 21 and 0 s) are artifacts: the next power loss killed the lookups that would have timed out. It reports absence as not recovered for every later fault.

One lookup returned `NOT_FOUND` 19 ms after its record's `STORED`, by two machines' clocks. That is within the checker's uncertainty of 100 ms. Measured after the run, the reader's clock was 42-54 ms ahead of the provider's, which puts the lookup before the confirmation. The three later lookups found the record.

### Where the CPU went

Shares of the CPU of one machine's five servers, over 6 s. The rows overlap.

| | 262 s, not of the third | 312 s, of the third | 456 s, after both splits |
|---|---|---|---|
| Range summaries (`Records.Summarize`) | 33% | 32% | 13% |
| Lease state (`leaseReader.getState`) | 22% | 25% | 20% |
| Stores (`Holder.Store`) | 12% | 12% | 20% |

Reads took 20% at 456 s. From the code, not tested by a fix: a write invalidates a summary leaf of up to 256 records, and each rescan repeats one Pebble `Get` per provider, since lease state is remembered only within a transaction. Catch-up also reconciles writes newer than its gap, which differ between any two servers under load.

## Runs 4 to 6: run 1 repeated after the redesign

Same machine sizes, load, fault plan and seed, with no limit on servers per subnet. The load ran unreduced until 150 s after the last fault, so 90 s of it are outside every recovery allowance. The model that wrote the redesign ran these, so they are no independent check.

| | Run 4 (6c5e4c9) | Run 5 (2dd3daf) | Run 6 (61673f4) |
|---|---|---|---|
| Lookups, the final ones included; violations | 279,588; 0 | 280,900; 0 | 280,949; 0 |
| `STORED` records found at the end | 75,679 of 75,679 | 76,838 of 76,838 | 76,871 of 76,871 |
| Outside faults: lookups and announces | 100% | 100% | 100% |
| Inside faults: stored lookups `FOUND` | 99.3% | 99.1% | 99.2% |
| Inside faults: absent lookups `NOT_FOUND` | 65.9% | 79.5% | 79.2% |
| Inside faults: announces `STORED` | 91.3% | 93.0% | 93.1% |
| Longest recovery of `NOT_FOUND` | **missed**: about 68 s after the second split, with the third in between | 2.1 s | 2.4 s |
| Longest recovery of announces | **missed**: 35 s | 0 s | 0 s |
| Catch-ups over 2 s: median, longest | about 80 s at most, from readiness | 4.7 s, 11.2 s | 4.3 s, 12.1 s |

Polled every 3 s, the member counts fell only by the servers that a fault had hit. Recovery is timed by a call's scheduled start, and a call may wait up to 10 s, so 0 s means that none failed after the fault's end.

These runs do not isolate the redesign. The same commits have request classes in the event loop, batched signature checks, a new store layout and, from run 5 on, shared leases and a new announce path.

In each run, 4 to 6 lookups returned `NOT_FOUND` 1 to 31 ms after their record's `STORED` by two machines' clocks. That is within the checker's uncertainty of 100 ms; I did not measure the clocks.
