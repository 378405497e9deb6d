# The runs of the comparison

This was docs/performance.md at `50857f7`. [Performance](../docs/performance.md) has the current figures.

Wayfern beside go-libp2p-kad-dht v0.43.1 ("kad-dht") on go-libp2p v0.52.0. Benchmarks has the commands and the method. Figures are for commit `228782a` on a 32-core AMD EPYC virtual machine, unless a row names another commit. The machine was otherwise idle unless noted; a † marks a run on a part of the cores while other jobs used the rest. A cell lists each run. A speedup or a reduction is kad-dht's figure over Wayfern's.

The HTTP API has a gateway's throughput, and Scale the runs of whole migrations.

## Lookups

`lookup.json`: 1,000 servers, 1% loss and 30% churn an hour, with seeds 1, 2 and 3. The baseline, commit `c99a505`, ran the same seeds earlier, on a machine of the same kind. Its gateways were in other regions, so their figures are omitted.

| Figure | Target | Measured | Baseline | Result |
|---|---|---|---|---|
| `wrong_answer_count` | 0 | 0, 0, 0 (kad-dht: 0, 0, 1) | 0, 0, 0 | met |
| `first_provider_p99_speedup` | 4 | 5.1, 5.3, 4.9 | | met |
| first provider p99 over the floor's | at most 2.5 | 1.02, 1.03, 1.02 | 2.9, 1.7, 1.7 | met |
| `not_found_p99_speedup` | 5 | 12.3, 19.7, 23.4 | | met |
| not found p99 over the floor's | at most 2 | 1.6, 1.6, 1.6 | 2.4, 2.8, 2.5 | met |
| `gateway_p99_speedup` | 2 | 1.68, 1.48, 1.11 | | **missed** |
| gateway p99 speedup over warm `fullrt` | 1 | 1.01, 1.01, 1.01 | | met, as a tie |
| gateway p50 over the floor's | at most 1.3 | 1.05, 1.17, 1.17 | | met |
| announce p99 speedup, new provider | 2 | 4.3, 54, 5.7 | | met |
| the same, old provider | 2 | 2.8, 1.7, 2.8 | | **missed** in one run |
| worst version pair's first provider p99 over new/new | at most 1.5 | 1.01, 1.35, 1.03 | 1.83, 1.00, 1.12 | met |
| cold client p99, the slowest of 82 to 93 | under 1.5 s | 1.05, 0.92, 0.91 s | 0.64, 0.71, 1.09 s | met |
| added bytes per lookup, reduction, with [dense stores](#cost) | 10 | 14.3 | | met |
| added CPU per lookup, reduction, with dense stores | 10 | 7.4 | | **missed** |
| first provider p99 after 10% of servers crash, over calm (`f1c84af`, 16 cores) | at most 2 | 1.16 | | met |
| flash crowd: other keys' p99 over calm (`36f4089`†) | at most 1.5 | 1.0, with no wrong answer in 300,151 | | met |

- **Gateway.** Wayfern is 3 ms above the floor in every run, so the speedup depends on `fullrt` alone, and no system can double it.
- **Announces.** Two of kad-dht's 443 failed in the second run, which sets its p99.
- **Flash crowd.** 400 clients cache the id for a second, so few of the 20,000 lookups/s reach a server.

| p50/p99, ms | Wayfern | kad-dht | Floor | Baseline p99 |
|---|---|---|---|---|
| first provider | 37/143, 38/144, 37/143 | 181/726, 198/760, 201/697 | 35/140 | 243, 244, 243 |
| the same, a reader's first request of an id | 37/143, 38/144, 37/143 | 189/729, 199/768, 201/697 | 35/140 | |
| new reader, new provider | 37/143, 38/144, 37/143 | | | 243, 244, 243 |
| new reader, old provider | 37/142, 38/144, 37/143 | | | 224, 222, 214 |
| old reader, new provider | 38/144, 38/195, 38/148 | | | 243, 244, 242 |
| old reader, old provider | 38/142, 39/191, 38/146 | | | 444, 244, 271 |
| not found | 277/473, 288/540, 287/526 | 1346/5837, 1405/10642, 1482/12310 | 210/300 to 330 | 781, 828, 811 |
| gateway, first provider | 42/143, 41/143, 41/143 | 43/241, 42/212, 43/159 | 35 to 40/140 | |
| the same, first request of an id | 39/143, 42/143, 38/143 | 42/161, 43/213, 43/145 | 35/140 | |
| gateway, not found | 254/434, 254/433, 255/434 | 183/667, 183/669, 183/673 | 210/330 | |
| warm gateway, first provider | 42/143, 42/143, 42/143 | 43/144, 43/144, 43/145 | 40/140 | |
| warm gateway, not found | 258/434, 255/434, 254/434 | 165/328, 163/302, 164/245 | 210/330 | |
| cold client, from process start | 311/1053, 322/916, 353/912 | 540/1811, 564/1934, 582/1700 | 30 to 35/140 | 638, 707, 1094 |
| announce, new provider | 229/335, 228/371, 243/352 | 491/1451, 487/20004, 505/1998 | | 1124, 1112, 1170 |
| announce, old provider | 296/634, 281/926, 291/698 | 519/1748, 464/1569, 519/1957 | | 2143, 3722, 2279 |

A client takes 1.0 hops on average to the first provider, 1.8 to prove absence, and 2.0 to 2.1 when cold. On kad-dht the gateways are `fullrt` clients. Warm `fullrt` reports absence sooner than Wayfern, and below the floor, because it stops after about 10 replies. kad-dht's announce waits for no acknowledgement.

Neither system was saturated: Wayfern used at most 4.6 of the 32 cores in any second, and kad-dht 17.0.

The plot is of seed 1 at the earlier commit `36f4089`, whose tails were longer.

![Distributions of lookup latency](latency.svg)

### Larger networks

One run each, without a wrong answer. The floor is 35/140 ms for a provider and 210/330 ms for absence, so all meet both targets against it.

| Servers, upgraded | Run | First provider, p50/p99 | Mean hops | Not found, p50/p99 | Mean hops |
|---|---|---|---|---|---|
| 20,000, 75% | real sockets, stores in tmpfs, `98568dc` | 67/191 ms | 1.8 | 330/569 ms | 2.8 |
| 60,000, 75% | simulator, `33b5674` | 73/215 ms | 2.1 | 334/616 ms | 3.1 |
| 60,000, 5% | simulator, `326731a`; absence and hops at `33b5674` | 63/216 ms | 1.8 | 304/659 ms | 3.1 |

The 20,000 servers used 46 GB and at most 12 cores during their 2,392 lookups, none of which failed. Every version pair's p99 was 176 to 193 ms.

At 5% upgraded, the target of 1.5 between version pairs is **missed**: old readers' p99 is 2.1 times that of new readers of new content, and 1.52 times in a run with 5,525 lookups of stored content. They walk a keyspace of 20 times as many servers.

## Cost

| `lookup.json`, 600 ids, three runs | Wayfern | kad-dht | Baseline |
|---|---|---|---|
| added per lookup, CPU ms | 8.9, 17.2, 13.3 | 115, 119, 127 | 24, 28, 28 |
| idle CPU per server, ms/s | 1.00, 0.76, 0.74 | 2.32, 2.03, 2.38 | 2.36, 2.22, 2.31 |

Lookups add a fraction of a core there, so their figure is noisy. The idle CPU time is 2.3, 2.7 and 3.2 times lower, which meets the target of 2. That window has Wayfern's refreshes after its start and none of kad-dht's. The baseline's idle usage is from before the lookups only.

`upkeep.json` has 300 servers with dense stores, at 0.67 lookups/s each, and ran once on each system. `capacity.json` reads from one thread of a server with 1.33 million copies.

| Figure | Target | Wayfern | kad-dht | Gain | Result |
|---|---|---|---|---|---|
| added bytes per lookup, dense stores | 10 | 4.6 kB | 65.6 kB | 14.3 | met |
| added CPU per lookup, dense stores | 10 | 6.5 ms | 47.8 ms | 7.4 | **missed** |
| upkeep per server under load | 2 | 167 B/s, and 1.4 B/s of repair | 1,294 B/s | 7.8 | met |
| idle client | under 100 B/s | 26 B/s | | | met |
| warm answers per CPU second, for a prefix (`53e0291`, 22 cores) | 10 | 13,630, 12,420, 13,660 | 6,560† | 2.0 | **missed** |
| the same, for one plain key, which is what kad-dht answers | 10 | 28,890, 24,680, 28,150 | 6,560† | 4.2 | **missed** |
| answers per CPU second on first contact (`36f4089`†) | 10 | 7,220 | 527 | 13.7 | met |

- **Upkeep.** Two earlier runs of kad-dht had 782 and 792 B/s. Against them the gain is 4.7.
- **Warm answers.** The target allows 15 µs an answer, and `sendmsg` and `pread` alone take 18 µs. The scenario has 35 providers; with 50,000 small ones, a read of pages costs about 60 µs more.

## Bulk announces

`announce.json`: 1,000 servers with stores on disk, one run of each system. Wayfern signs, fsyncs and writes two keyspaces; kad-dht does none of these. The baseline has no figures here.

| Figure | Target | Wayfern | kad-dht | Gain | Result |
|---|---|---|---|---|---|
| `wrong_answer_count` | 0 | 0 | 6 | | met |
| first million, ids per second (`first_announce_speedup`) | 2 | 11,980 | 8,710 | 1.37 | **missed** |
| the same at `b332a17`, seed 7 | 2 | 13,040 | 12,240 | 1.07 | **missed** |
| CPU per id | | 1,082 µs | 1,227 µs | 1.13 | |
| CPU per copy | 2 | 27.1 µs | 61.4 µs | 2.3 | **missed** in an earlier run, at 1.7 |
| bytes per id | | 4,750 | 2,107 | 0.44 | |
| lookup p99 meanwhile, over calm | at most 1.2 | 1.06 (151 and 143 ms) | 0.94 | | **missed** in an earlier run, at 1.51 |
| unchanged million, bytes per id (`reannounce_bytes_reduction`) | 50 | 1.7, near the noise of the idle traffic | 2,107 | over 1,000 | met |
| CPU per id | 20 | 43 µs | 1,014 µs | 24 | met |
| bytes added by replacing 4 servers, over those that had to move (`98568dc`) | at most 1.5 | 1.30; repair messages alone 1.08 | | | met |

- **The host** withheld 4% of the 32 cores' time, averaged over the run. kad-dht's speed and CPU time vary between runs by half.
- **kad-dht's wrong answers,** here and 2 in `upkeep.json`, are not diagnosed, and may come from the harness.
- **CPU per copy** includes a signature check and a share of an fsync. Wayfern writes 40 copies of an id.
- **Lookups during the million.** The calm p99 is either about 88 or about 143 ms from run to run, which decides the ratio.
- kad-dht gets credit for 20 copies of an id, of which 13.3 are on the closest 20 servers.

The other figures are single runs.

| Figure | Commit | Target | Wayfern | kad-dht | Gain | Result |
|---|---|---|---|---|---|---|
| 1% withdrawn and 1% added, bytes per id | `36f4089` | 10 | 87 | 2,142 | 25 | met |
| old provider over a new one, first announce in time and bytes, simulated | `f622df5` | at most 2 and 3 | 1.01 and 1.06 | | | met |
| 32 providers of 100 ids: first announce, per id | `1456ae6`† | 10 | 11.7 kB, 22 ms | 132 kB, 106 ms | 11, 4.8 | **missed** in CPU |
| their renewal, per id | `36f4089` | 10 | 9.5 kB, 19.1 ms | the same | 14, 5.5 | **missed** in CPU |
| 10,000 such providers, in tmpfs | `1456ae6`† | | did not finish | | | **missed** |
| 10,000 providers of 10 ids on 100 servers, in tmpfs: first and last wave | before `32933e0` | equal | 26.6 and 27.0 s; 9.6 and 18.7 ms of CPU an id | | | met in time, not in CPU |
| traffic in 10 s bins, peak over mean, across two phase steps, on 16 cores | `f1c84af` | at most 1.5 | 1.01 | | | met |
| provider with 5 and 50 million ids | `8363015`† | under 512 MB, flat | 363 and 427 MiB | | | met, but not flat |
| server with 1.33 million copies: peak resident memory, disk, restart | `228782a` | 100 MB, 300 MB, 2 s | 89 MB, 299 MB, 0.10 s | | | met |
| 5% of servers upgraded: the worst server's memory and disk | `9f84531`, 16 cores | no exhaustion or loss | 106 MB, 228 MB | | | met |

- **Small providers** write about 3 copies a request, and the fsyncs alone take 11 to 13 ms an id, more than the target allows.
- **Of the 10,000,** 5,000 were confirmed, at 12.5 to 14.0 kB an id and 17.6 kB in the last wave. The network then stayed overloaded for 17 minutes on its 12 shared cores. The cause is not diagnosed.

### One live record for a day

From a run of `98568dc`, scaled to 30% churn an hour.

| Part | Bytes | CPU |
|---|---|---|
| announce, with half of the records new each day | 2,374 | 0.5 ms |
| renewal | 2 | 0.03 ms |
| repair | 92,800 | 60 ms |
| upkeep, at 1,000 records per server | 8,700 | 107 ms |
| total | 103,900 | 167 ms |

Repair leads in bytes: 72 kB of it is copies that have to move, since each server is replaced 7 times a day. kad-dht spends 3.3 kB on announces and renewals, and repairs nothing.

## Not measured

- **A steady state.** Loads last minutes, so routing tables hold fewer dead entries than they would.
- **kad-dht on more than 1,000 servers,** or with more than 32 small providers.

## Regression check after admission control, relays and upkeep pacing

`b332a17` (before) and `74f437d` (after) ran alternately on real sockets, on a 32-core AMD EPYC virtual machine that ran nothing else. The scenario was unshortened and is the same at both commits. No run was repeated or dropped, and all exited with 0.

```sh
make build
bin/wayfern-lab compare lab/scenarios/lookup.json --system wayfern --json --seed N   # N = 1, 2, 3
bin/wayfern-lab run lab/scenarios/faults.json                                        # 74f437d only, once
```

### Calm lookups

No run had a failed call, a wrong answer or a violation. Cells list seeds 1, 2 and 3. The host withheld CPU time in two runs, marked ‡.

| p50/p99, ms | Calls per run | `b332a17`: 1, 2, 3‡ | `74f437d`: 1, 2‡, 3 |
|---|---|---|---|
| first provider | 1,014–1,029 | 37/143, 38/144, 38/145 | 37/143, 40/149, 38/145 |
| unpopular ids | 983–1,002 | 37/143, 38/144, 38/150 | 37/143, 40/149, 38/146 |
| v2 reader, v2 provider | 536–574 | 34/143, 37/144, 38/144 | 37/143, 40/150, 38/144 |
| v2 reader, v1 provider | 189–237 | 37/131, 38/144, 38/163 | 37/130, 39/153, 37/142 |
| v1 reader, v2 provider | 172–198 | 38/144, 38/145, 38/193 | 38/180, 41/148, 38/168 |
| v1 reader, v1 provider | 58–73 | 39/192, 38/146, 39/196 | 38/144, 42/191, 38/189 |
| not found | 967–1,000 | 277/446, 287/543, 291/550 | 277/444, 294/544, 288/571 |
| not found, v2 reader | 712–748 | 287/429, 288/543, 307/557 | 287/435, 301/547, 294/572 |
| not found, v1 reader | 247–256 | 252/493, 256/522, 264/494 | 252/445, 275/529, 255/540 |
| gateway, first provider | 886–944 | 42/143, 42/143, 42/143 | 42/143, 48/158, 42/143 |
| gateway, unpopular ids | 480–520 | 41/143, 42/143, 43/144 | 42/143, 48/157, 42/143 |
| gateway, not found | 891–939 | 254/434, 256/434, 265/433 | 254/434, 276/456, 253/434 |
| warm gateway, first provider | 864–938 | 42/143, 42/143, 42/144 | 43/143, 49/160, 42/143 |
| warm gateway, unpopular ids | 477–518 | 42/143, 42/143, 42/143 | 42/143, 49/160, 42/143 |
| warm gateway, not found | 859–907 | 257/434, 251/434, 273/433 | 265/435, 276/560, 273/434 |
| cold client | 75–90 | 352/924, 324/922, 326/733 | 313/890, 437/1,046, 328/885 |
| announce | 600 | 239/499, 233/465, 270/498 | 232/438, 233/394, 251/511 |
| announce, v2 provider | 441–451 | 227/348, 230/369, 255/388 | 228/333, 232/394, 244/348 |
| announce, v1 provider | 149–159 | 297/587, 276/961, 324/550 | 252/442, 251/421, 277/591 |

The floor's p99 was 140 ms for the first provider. For a client's not found it was 300, 330 and 330 ms before, and 300, 300 and 330 ms after.

| Cost | `b332a17`: 1, 2, 3‡ | `74f437d`: 1, 2‡, 3 |
|---|---|---|
| requests per client lookup, first provider | 3.1, 3.5, 4.2 | 3.1, 4.0, 3.6 |
| the same, not found | 23.7, 24.2, 25.3 | 23.9, 25.0, 24.7 |
| requests per cold lookup | 24.4, 21.9, 21.7 | 19.0, 22.6, 21.5 |
| added bytes per lookup | 5,199, 8,336, 6,413 | 5,237, 7,572, 5,514 |
| added CPU per lookup, ms | 7.6, 11.5, 8.1 | 9.7, 25.7, 11.8 |
| upkeep per server, B/s | 164, 137, 220 | 175, 225, 225 |
| idle CPU per server, ms/s | 0.95, 0.95, 1.29 | 0.91, 1.12, 0.97 |
| busy cores, mean/peak | 1.8/4.4, 1.8/4.0, 2.3/5.5 | 1.7/3.3, 2.6/6.8, 1.7/3.3 |
| peak resident memory, GB | 3.25, 3.22, 3.46 | 3.24, 3.49, 3.33 |
| whole run: wall time, s | 212, 211, 213 | 201, 204, 200 |
| whole run: CPU time, s | 647, 658, 855 | 647, 807, 684 |
| time that the virtual CPUs waited for the host, s | 4, 3, 348 | 35, 609, 68 |

- **Comparable:** latencies, failures and bytes. The load generator was rewritten between the commits, so the call counts of one seed differ slightly.
- **Not strictly comparable:** CPU time and memory, since only the later workers use `heap.LimitShared` ([harness biases](harness-biases.md)).
- **No latency regression is evident.** Seed 2 of `74f437d` is slower, and waited longest for the host. That cause is inferred, since the run was not repeated. A cold client's p99 is the slowest of under 100 calls.
- **Unresolved:** upkeep bytes and added CPU per lookup are higher with all three seeds. The ranges overlap, and three runs do not separate that from noise.

### Faults

`faults.json` passed at `74f437d` with seed 1: no violation and no wrong answer in 32,791 lookups, with 69 more aborted. The phases changed at 80.6, 148.2 and 191.0 s, as expected. It took 251 s, 2,868 s of CPU, 6,642 MB of resident memory, and 10.4 million packets with 2,689 MB.

| Success | Outside faults | Inside faults |
|---|---|---|
| stored lookups `FOUND` | 6,799 of 6,799 | 3,479 of 3,480 |
| absent lookups `NOT_FOUND` | 10,393 of 10,393 | 4,512 of 4,670 |
| announces `STORED` | 5,519 of 5,519 | 737 of 737 |
| all lookups answered correctly | 22,161 of 22,161 | 10,468 of 10,630 |

Outside faults, p50/p99 was 33/174 ms for found and 273/715 ms for not found with v2 readers, and 34/391 and 272/731 ms with v1 readers. Absent lookups recovered 0.9 s after the sixth fault, a partition; every other recovery time was 0.0 s.

## One commit's figures (`f877862`)

`lab/figures.sh` ran its parts side by side on seven 8-core machines and one of 32 cores. The manual has the results. These did not finish or did not agree:

| Part | Result |
|---|---|
| `upkeep` | A time limit ended kad-dht's half, so its earlier figures stand. Wayfern's idle CPU there was 1.3 ms/s. |
| `lookup-1` to `lookup-3` | Wayfern alone, since kad-dht peaks at 17 cores. Peak memory was 13.4 to 13.9 GB. |
| `crash` | Calm p99 was 206 ms, and 145 ms after the crash, with 13.7 GB; at `ab42d60`, 175 and 178 ms with 3.4 GB. |
| `flash-crowd` | Other keys' p99 rose from 143 to 433 ms. A second run on another machine gave 142 ms, and `ab42d60` 141 ms. Not diagnosed. |
| `capacity` | Warm answers per CPU second were 14,384, and 8,644 at `ab42d60` on another machine; kad-dht's 3,160 and 3,088. |
| `provider` | Failed twice, each time with 4,967,232 of 5 million ids stored. The benchmark mocked each `Store` but sent its `Reserve`, so servers granted room that was never used. With both mocked, 100,000 ids take 1.7 s instead of 16.7, and all 5 million are stored in 334 MiB. |
| `simulated`, `simulated-sparse` | Killed after 9 minutes on machines with 32 GB, presumably for memory. |
| `coordinators` (`ab42d60`) | On 8 cores, 3,364 of 60,000 servers had leases after 180 s. It passed on 32 shared ones. |
