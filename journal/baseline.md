# Baseline

The tag `baseline` is commit c99a505d31c3c44359c8d753336f3e80e504d185. The main job and the whole migration work there, and `.ci/run` passes. Later versions are measured against it.

It already has the cached range summaries and the changes in `overload.md`. No lookup or announce tuning precedes it. The figures in `comparison.md` are from the slightly earlier commit 3900ac6.

## Lookups: the baseline against 98568dc

Both commits ran alternately on one 32-core AMD EPYC virtual machine that ran nothing else, with seeds 1, 2 and 3 and no warm-up run. All six runs are here, and all exited with 0. Cells list the seeds in order. Bulk announces were not timed.

```sh
# 98568dc: Wayfern, then kad-dht
make build-compare
bin/wayfern-lab compare lab/scenarios/lookup.json --json --seed N
# baseline: Wayfern only
make build
bin/wayfern-lab compare lab/scenarios/lookup.json --seed N --record recording.json
```

The baseline's `--record` prints no report. A throwaway program passed the recording and an empty peer run to that commit's `compare.NewReport`.

Each commit ran its own `lookup.json` and its own report code. Servers, clients, providers, records and the clients' lookup stream are the same. These differ:

| | Baseline | 98568dc |
|---|---|---|
| Gateways in each cohort | 4 in random regions, 60 lookups/s | 6, one in each region, 90 lookups/s |
| Cold lookups | 2/s | 4/s |
| Duration | 120 s | 132 s, with an idle window at the end |
| Idle usage, which is subtracted from a lookup's cost | The rate before the lookups | The lower of the rates before and after |
| `unpopular` | No reader has asked for the id | This reader has not asked for it |

So the gateway and `unpopular` rows do not compare across commits, and part of the drop in idle usage may come from the method.

### Targets

Ratios to the floor and between version pairs are computed from whole milliseconds.

| Figure | Target | 98568dc | Baseline | Result |
|---|---|---|---|---|
| Wrong answers | 0 | 0, 0, 0 (kad-dht: 11, 1, 7) | 0, 0, 0 | met |
| Violations | 0 | 0, 0, 0 | 0, 0, 0 | met |
| `first_provider_p99_speedup` | 4 | 4.63, 5.07, 5.16 | | met |
| First provider p99 over the floor's | at most 2.5 | 1.02, 1.03, 1.02 | 2.86, 1.74, 1.74 | met |
| `not_found_p99_speedup` | 5 | 11.52, 14.76, 18.96 | | met |
| Not found p99 over the floor's | at most 2 | 1.74, 1.75, 1.51 | 2.37, 2.76, 2.46 | met |
| `gateway_p99_speedup` | 2 | `null`, 1.01, 2.57 | | missed with seed 2 |
| Gateway p99 speedup over warm `fullrt` | 1 | 1.01, 1.01, 1.01 | | met, as a tie |
| Gateway p50 over the floor's | at most 1.3 | 1.08, 1.05, 1.05 | 1.10, 1.06, 1.04 | met |
| Announce p99 speedup, new provider | 2 | 5.10, 5.35, 4.88 | | met |
| The same, old provider | 2 | 2.74, 2.24, 2.67 | | met |
| Worst version pair's first provider p99 over new/new | at most 1.5 | 1.32, 1.01, 1.32 | 1.83, 1.00, 1.12 | met |
| Cold client p99, ms | under 1,500 | 816, 883, 553 | 638, 707, 1094 | met |
| Added bytes per lookup, reduction | 10 | 32.3, 20.5, 41.0 | | met |
| Added CPU per lookup, reduction | 10 | 16.3, 9.4, 17.8 | | missed with seed 2 |
| Idle bytes, reduction | 2 | 2.22, 2.15, 1.25 | | missed with seed 3 |
| Idle CPU, reduction | 2 | 2.32, 1.91, 2.20 | | missed with seed 2 |

`gateway_p99_speedup` follows kad-dht's failures, which count as infinitely slow: 11, 1 and 7 of about 900 lookups. With 11, its p99 is infinite and the speedup is `null`. Wayfern's p99 is 143 ms in all three runs, against a floor of 140 ms.

A cold client's p99 rests on 63, 79 and 82 lookups, and on 37, 37 and 38 at the baseline. The two ranges overlap.

### Latency

Cells are p50/p99 in ms. No Wayfern call failed in any row at either commit.

| | 98568dc | kad-dht | Floor | Baseline | Baseline's floor |
|---|---|---|---|---|---|
| First provider | 37/143, 38/144, 37/143 | 174/664, 198/729, 197/740 | 35/140, 35/140, 35/140 | 39/243, 43/244, 52/243 | 35/85, 35/140, 35/140 |
| The same, `unpopular` | 37/143, 38/144, 38/144 | 180/667, 198/729, 199/760 | 35/140, 35/140, 35/140 | 39/243, 53/244, 53/244 | 35/85, 35/140, 35/140 |
| New reader, new provider | 37/143, 37/144, 37/143 | 180/674, 198/734, 195/676 | 30/140, 35/140, 30/140 | 39/243, 43/244, 44/243 | 30/85, 35/140, 35/140 |
| New reader, old provider | 35/129, 38/144, 37/129 | 152/650, 197/651, 153/730 | 30/85, 35/140, 35/140 | 39/224, 38/222, 53/214 | 30/140, 30/140, 30/140 |
| Old reader, new provider | 38/144, 39/144, 38/189 | 199/729, 198/706, 215/801 | 35/140, 35/140, 35/140 | 38/243, 54/244, 53/242 | 35/85, 35/140, 35/140 |
| Old reader, old provider | 38/189, 39/145, 37/144 | 139/640, 194/881, 213/768 | 35/140, 35/140, 35/140 | 53/444, 48/244, 84/271 | 35/85, 35/140, 35/140 |
| Not found | 277/521, 287/525, 288/497 | 1348/5997, 1416/7743, 1491/9414 | 210/300, 210/300, 210/330 | 345/781, 354/828, 375/811 | 210/330, 210/300, 220/330 |
| Gateway, first provider | 43/143, 42/143, 42/143 | 44/infinite, 42/145, 44/368 | 40/140, 40/140, 40/140 | 33/83, 37/39, 52/83 | 30/80, 35/35, 50/80 |
| The same, `unpopular` | 42/143, 42/143, 42/143 | 43/213, 42/145, 44/infinite | 40/140, 40/140, 40/140 | | |
| Gateway, not found | 269/434, 255/435, 264/433 | 183/670, 170/638, 183/671 | 210/330, 210/330, 210/330 | 273/375, 275/347, 330/526 | 190/240, 210/240, 240/300 |
| Warm gateway, first provider | 42/143, 42/143, 41/143 | 43/145, 42/145, 43/145 | 40/140, 35/140, 35/140 | 38/144, 33/39, 38/143 | 35/140, 30/35, 35/140 |
| Warm gateway, not found | 255/434, 272/433, 264/434 | 164/276, 163/271, 163/291 | 210/330, 210/330, 210/330 | 276/555, 275/380, 295/553 | 210/330, 220/240, 210/330 |
| Cold client | 315/816, 325/883, 325/553 | 566/1990, 546/1944, 648/1739 | 35/140, 35/140, 35/85 | 433/638, 441/707, 470/1094 | 30/50, 35/80, 35/140 |
| Announce, new provider | 229/350, 229/446, 244/349 | 496/1788, 479/2386, 498/1701 | | 605/1124, 588/1112, 631/1170 | |
| Announce, old provider | 293/659, 277/692, 297/823 | 493/1804, 469/1551, 511/2194 | | 1182/2143, 1148/3722, 1251/2279 | |

Warm `fullrt` reports absence sooner than Wayfern: the p99 speedups are 0.64, 0.63 and 0.67. Two of kad-dht's announces failed with seed 2.

At 98568dc, mean hops are 1.02 to 1.03 to the first provider, 1.84 to 1.85 for absence, 0.99 to 1.02 for gateways and 1.97 to 2.12 for cold clients.

### Cost

| | 98568dc | kad-dht | Baseline |
|---|---|---|---|
| Added per lookup, kB | 5.0, 8.5, 4.1 | 160.7, 173.5, 169.9 | 21.8, 30.8, 33.2 |
| Added per lookup, CPU ms | 6.8, 13.8, 7.3 | 111.1, 129.4, 129.6 | 23.7, 28.0, 28.1 |
| Idle per server, B/s | 174, 131, 252 | 385, 281, 315 | 960, 692, 677 |
| Idle per server, CPU ms/s | 1.01, 0.85, 1.05 | 2.34, 1.62, 2.31 | 2.36, 2.22, 2.31 |
| Busy cores, mean | 1.75, 1.77, 1.88 | 6.35, 6.15, 7.21 | 3.99, 3.91, 3.98 |
| Busy cores, peak | 3.9, 3.6, 4.8 | 14.5, 16.2, 16.3 | 7.8, 7.1, 7.0 |
| Peak memory, GB | 3.2, 3.3, 3.4 | 17.7, 17.4, 17.8 | 2.8, 2.9, 2.8 |

### Host contention

The host had other tenants. These figures cover a whole run, so the wait cannot be split between Wayfern and kad-dht. Seed 3 at 98568dc had by far the most.

| Seconds | 98568dc, both systems | Baseline, Wayfern only |
|---|---|---|
| Wall time | 389, 387, 394 | 195, 199, 199 |
| CPU time | 2577, 2432, 2691 | 1112, 1111, 1115 |
| Virtual CPUs waiting for the host, summed | 42.0, 6.0, 179.3 | 17.8, 7.8, 8.1 |
