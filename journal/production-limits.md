# What production would meet first

Problem: production has 60,000 servers, 600,000 clients, 2 billion records, 40,000 lookups a second and 30% churn an hour. No run has all of that, and every run is too short to have a history. So each part was measured by itself, at its production size where that fits.

Unless a table names other cores, times are from 1 to 3 cores of a 32-core AMD EPYC guest whose other cores were saturated, so they are upper estimates. Each is one run.

## The first limit: the coordinators' grants

```sh
wayfern-lab coordinators --servers 60000 --load-factor 1
```

| Load factor | Commit; cores | Steady: grants/s; lapsed leases | After the leader's crash | Cores of a coordinator |
|---|---|---|---|---|
| 1 | `aea7bd5d`; 11 | 40,900; 0 | 41,000; 0, and the oldest lease 6.0 s of 10 | 0.4 to 0.7 |
| 2 | the same | 82,700; **258**, and 103,853 during the joins | 79,100; **222** | 0.7 to 1.2 |
| 3 | `3b10e98a`; 32 of another machine | 107,900; **256** | 14,800; **232,643** | 1.2 to 1.6 |

**Production's load passes, and three times that load passed one run of four. This limit is not removed.** The second row is weak evidence: the replayed servers and the coordinators used over 9 of the 11 cores, and each coordinator had 2 threads. Three times the load [passed](coordinator-shards.md) at `f08c2e9` and `ab42d60`, on 32 cores.

Three more runs at factor 3 alternated with `9970e67`, on a guest whose host was mostly starved:

| Commit | Seconds of waiting for the host's CPUs | Result |
|---|---|---|
| `6a64c9ab` | 5; 486; 269 | **passed**, with 124,400 grants/s and no lapse; ended by a limit of 190 s; failed |
| `9970e67` | 155; 250; 270 | all failed |

So the limit lies near three times the load, and the runs cannot show whether the code got slower. At factor 1 the coordinators use the cores that they used at `5d2e65a`. Their profile has no hot spot: 35% is system calls, half of that for sending. A shard has one socket and one loop, and saturated near 45,000 grants a second before. More coordinators, or several loops in each, should raise that; neither was tried.

## The second limit: the coordinators' history

Coordinators keep every server of the last 49 hours. At 30% churn that is 950,000 a keyspace, 16 times the members. `wayfern-lab coordinators` replays two minutes, so it never had one. Three jobs scanned all of it on the coordinator's loop:

- **Pruning,** every 3 hours, in the same epoch on all coordinators. Followers start an election after 1.5 to 2.4 s without a heartbeat, and leases lapse after 7 s without a grant.
- **The end of a hold,** on the leader. Churn alone causes those, about 1 an hour, and 25 at three times the churn.
- **The list of members,** which any peer may request.

```sh
go test ./internal/roster -run '^$' -bench Churn -benchtime 2000x -timeout 0 -churn-factor 3
```

| Both keyspaces, full history | Production churn: scan | Index | Three times: scan | Index |
|---|---|---|---|---|
| Pruning | 0.85 s; **1.86 s** in a second run | 0.42 s | **4.3 s** | 0.99 s |
| End of a hold, without suspects | 0.26 s | 6 µs | **1.6 s** | 11 µs |
| Live heap | 1,114 MB | 1,184 MB | 2,964 MB | 3,073 MB |
| Snapshot | 214 MB | the same | 624 MB | the same |
| Encoding; decoding it | 6.6 s; 7.5 s | 9.3 s; 9.8 s | 26 s; 28 s | 27 s; 31 s |

So pruning outlasted an election timeout at one to two times the production churn. That election was computed from the stall, not observed. The first index column is from before the index omitted each server's first status, which halved it.

| Option | Verdict |
|---|---|
| Prune more often, or a slice in each epoch | Rejected. A forgotten server gets a new number when it rejoins, so coordinators of two releases would apply one entry differently. |
| Prune off the loop, as snapshots are made | Rejected. It needs a second roster, and every later entry must be applied to both. |
| **An index of the changes in order of epoch, and a set of former suspects** | Chosen. The state, the snapshots and all decisions stay the same, and a test compares the index with a scan. |

Two more costs went with it:

- Raft's `MemoryStorage` copies the snapshot at every use: three times for each compaction, and at each heartbeat of a learner that waits for a newer snapshot. `memoryLog` shares the bytes. This was found by reading, and not timed.
- A past view was rebuilt by scanning all servers under its prefix. The first views of a keyspace have the empty prefix, and all early joiners ask for them, so a start of N servers cost N² steps. That was 8.5% of the CPU time of the first 40 s of a simulation of 60,000. With a cache of such views, all requests to coordinators take 0.8% of a whole run of 30,000.

What remains is memory. A compaction holds a second roster, and the heap may triple between collections. By those factors a production coordinator needs 8 GB, and 22 GB at three times the churn. A restart takes the decoding time.

Wrong guess: the first measurement had a snapshot of 750 MB and a prune of 8.4 s. The benchmark had filled all 7 possible keyspaces.

## The other parts

| Part | Production needs | Measured | Headroom |
|---|---|---|---|
| The leader's log | an entry of 94 kB a second | 47 kB a keyspace ([earlier](coordinator-shards.md)); 0.3 ms to apply its joins and expiries, 1.2 ms at three times the churn | over 100 |
| The leader's passes over the members | one a second | 36 ms a keyspace, and 37 ms for the governor ([earlier](coordinator-shards.md)) | 9 in members; independent of the load |
| The leader's judgement of losses | one a second | 5 ms a keyspace; 13 to 21 ms at three times the churn, with 64 to 241 suspects; 42 ms with 2,500 | over 10 |
| A server's memory and disk | 1.33 million copies | 218 MB, 315 MB at the peak, and 344 MB of disk, with 600,000 providers | 24 until `max_entries` |
| A server's lookups | 17 to 36 requests/s | 6,250 first contacts a CPU second ([earlier](performance-runs.md), with a faster X25519); 190 µs for both ends today | over 100 |
| A server's renewals | at most 1,200,000 providers and keyspaces in 22 h, 15 a second | 440 µs for both ends of the handshake, and an fsync | over 30 at 2 ms each |
| A client's upkeep | | 0.2 ms/s and 24 B/s when idle ([earlier](wake-ups.md)) | independent of the load |
| The census | 10,000 heartbeats/s, spread over all servers | 45 ms for a reading, once a minute ([earlier](census.md)) | over 100 |

The server's figures are `BenchmarkServerFootprint` with `SmallProviderCount` raised from 50,000 to 600,000, so that most of the small providers' entries have a lease of their own. That is about 60 MB of memory and 80 MB of disk more than `3d039c3d` took with 50,000.

**Churn that looks like a split** grows fastest. The soak of [split detection](split-detection.md) had 12 suspects after 5 hours at 30% crashes an hour, and 241 after 3 hours at 90%, with `churn_rate` set to match. They held 0.03% and 0.6% of the keys, and the key filters could answer for all of those. With `churn_rate` left at 30%, 90% gave 2,539 suspects in the first hour, probably before the measured rate had risen.

Wrong guess: that suspects breed. The soak first showed 6, 13, 22, 47, 78 and 104 of them in its first six hours, and nearly the same before the fix of bug 317. But its model reported no views, so each server's listing prefix stayed as wide as it had ever been. The model now reports them. Its 5 simulated days were not repeated.

## A simulated migration

```sh
GOMEMLIMIT=42GiB wayfern-lab run lab/scenarios/simulated-60000.json --simulate --scale 0.5
```

The servers start 5% upgraded, and reach 80% in 90 s. A tenth of them crash for good in prefer-new, and an operator declares them crashed a minute later. The rest then reach 98%. Churn is 30% an hour throughout. Leases last 30 s and records 90 s, so that two horizons fit.

| Servers | 60,000 | 30,000 | 7,500 |
|---|---|---|---|
| Got as far as | the first wave, stopped | the last pass before new-only | **new-only: passed** |
| CPU time until all were ready; in all | about 4,500 s; 7,000 s when stopped | about 1,900 s; 9,560 s | 1,800 s in all |
| Live heap | 22 GB, rising | 16.7 GB at most | 3.4 GB in two samples |
| Violations; wrong answers | not checked | 0; 0 of 12,925 | 0; 0 of 3,583 |
| Definite outside the fault; `STORED` | | all 11,939; all 1,749 | all 3,338; all 438 |
| In the fault: `FOUND`; `NOT_FOUND` | | all 286; 81% of 558 | all 100; 85% of 136 |
| `NOT_FOUND` again after | | 57 s | 77 s |

**The full size was not finished.** By the smaller runs it needs about 25,000 s of CPU time and a live heap of 33 GB. In 42 GB, a third of its time already went to the collector, and 9 idle cores advanced the first wave by less than 41 s in 5 minutes. A machine with 32 free cores and 80 GB should take about 20 minutes.

The run of 30,000 ended 28 s into its last pass, with 2,560 of 4,096 ranges asked. The scenario now lasts 90 s longer. From 16,384 servers on, a pass has the same number of ranges. The run of 7,500 has the longer scenario, and reached new-only only 8 s before its end, so a larger one may need more time still.

Latency did not recover in that run. Not-found p50/p99 was 290/500 ms at the start, 480/1,700 ms in prefer-new and 550/1,700 ms at the end, and a lookup sent 25, 35 and 54 requests. The last step is expected, since neither keyspace is complete while v1's records expire. The rest was not traced. Candidates are the dead tenth in routing tables, which the scenario probes six times less often than production does, and prekeys from before the restarts.

### What made it fit

| Change | Effect |
|---|---|
| A crashed run frees its state, and the event queue drops its timers. Other peers' sessions had kept every run from before an upgrade alive. Sessions have 8-byte keys. | 740 to 300 kB of live heap a server, at 1,000 and 600 servers and with other timers |
| Huge pages for the heap | 61 to 56 s of CPU time for the start of 3,000 servers; not timed apart in larger runs |
| The cache of early views | above |
| Prekeys shared through `unique.Handle`, in the run of 60,000 only | 0.9 GB for the tables, at 2% of the CPU time. Not kept, since a real peer would pay for it and gain nothing. |
| Starting all servers in 20 s instead of 60 | Worse: the walks in flight filled the heap. |

Nothing else was superlinear beyond the routing tables' log N. The profile is flat and misses the cache everywhere: 20% collector, 13% key sets, of which half are for the filters' coverage, and 10% answers to queries.

## Cores for 40,000 lookups a second

```sh
wayfern-lab run lab/scenarios/scale-wide.json --scale 0.015 --timeline --history wide.jsonl.gz
wayfern-lab project-cores wide.jsonl.gz simulated.jsonl.gz
```

Three cores ran 300 real servers at `ce3ad52e`. All 150,000 ids were `STORED` and no answer was wrong. The run fails its target of 99.9%, as its last steps are meant to exceed the cores.

| Lookups/s | Stands for | Cores, of which 0.4 idle | Failed | Not found, p50/p99 |
|---|---|---|---|---|
| 60 | 4,000 | 0.8 | 0 | 6/15 ms |
| 600 | 40,000 | 2.7 | 0.26% | 75 to 180/350 to 2,000 ms |
| 800 and 1,120 | 53,000 and 75,000 | 2.7 to 2.8 | 0 and 0.25% | 160 to 260/900 to 2,100 ms |
| 1,600 | 107,000 | 2.7 | 32% | |
| 60 again, from 7 s later | | 0.6 | 0.5% | 4/10 ms |

Three cores are too few for 600 a second at a calm p99. A request took 140 to 268 µs on both ends together, the lab's probes included; it is cheapest when the cores are full. Among 300 servers nearly every request has a session, and in production nearly none has. A prekey adds 170 µs (`BenchmarkLookupContacts`: 179 to 194 µs against 19).

| Projected, not measured | Requests a lookup, from the 30,000 | Cores on all peers together |
|---|---|---|
| serve-both | 25 | 310 to 440 |
| The mean of the migration | 41.6 | 516 to 729 |
| While neither keyspace is complete | 54 | 670 to 950 |

These are complete lookups, 60% of them for absent content. If servers pay half, that is under 1% of a core each. Idle servers and clients add about 55 and 130 cores.
