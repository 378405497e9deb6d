# Figures of earlier commits

This was [docs/performance.md](../docs/performance.md) before that page was measured again on one commit. "The present code" is that of the commit that each section names.

Figures of `f877862` and earlier commits predate the [handshake](bug-22-stolen-server-key.md), [prekeys](../docs/prekeys.md) and the [key filter](../docs/key-filter.md), which change the cost of first contacts and announces. Figures are of commit `f877862` unless they name another; `make figures` repeats those. "By `X`" means that commit X published it. Runs used an AMD EPYC virtual machine with 32 cores, or 8 where marked ‡; † marks a shared one. A range covers three runs, and a single value is one run. Commits from `2df3c80` to `df76615`, `f877862` among them, had a faster X25519 that is now removed: it saved about 6% of a lookup's CPU time, and more on first contact.

The peer is go-libp2p-kad-dht v0.43.1 ("kad-dht"), and a gain is its figure over Wayfern's. [Benchmarks](../docs/benchmarks.md) has the method of `wayfern-lab compare`, which runs the scenarios unless another command is given. The [journal](performance-runs.md) has each run and the earlier ones.

## Reads in the first packet

Occasional new readers on 1,000 servers, in three alternating runs of a [shortened `lookup.json`](prekeys.md#latency) on an idle machine. `b506b4e6` predates signed [prekeys](../docs/prekeys.md), with which one simulated run gave about the same figures.

| p50; p99, ms | `9970e67` | `b506b4e6` | Target |
|---|---|---|---|
| first provider | 64–65; 217–318 | 38; 144–145 | 40; 150 |
| its requests | 6.4–7.0 | 3.2–3.5 | 3.5 |
| `NOT_FOUND` | 539–551; 858–1,080 | 290–298; 507–546 | 285; 450, missed |
| cold client | 521; 1,111–1,373 | 221–228; 631–855 | p99 700, missed in one run |

## Cost of the fixes

Three alternating runs of each commit, on an idle machine and without tuning. Every lookup was answered correctly, and every id was `STORED`. Latencies are those of `wayfern-lab run lookup.json`, over all its readers. The announce is the stage `first_announce` of `compare announce.json --system wayfern --ids 300000`.

| | `e1c6e05` | `54a06c3` |
|---|---|---|
| new reader, `FOUND`: p50; p99, ms | 39; 316–345 | 47; 487–547 |
| new reader, `NOT_FOUND` | 275–276; 494–495 | 348–349; 810–831 |
| old reader, `FOUND` | 38; 143–145 | 66; 343–427 |
| old reader, `NOT_FOUND` | 252–253; 460–489 | 499–501; 994–1,054 |
| whole run: CPU, s; million packets | 553–588; 1.5 | 771–889; 2.6–2.8 |
| bulk announce, ids per second | 11,585–13,456 | 12,061–12,637 |

So the present code is slower than the following sections show, and may miss targets that they mark as met.

## Lookups

`lookup.json`‡: 1,000 servers, 1% loss, 30% churn an hour, seeds 1 to 3. kad-dht's runs are those of `228782a`, on 32 cores. Wayfern gave no wrong answer, and kad-dht one. Neither was saturated.

| p99, ms | Wayfern | kad-dht | Floor | Target | Result |
|---|---|---|---|---|---|
| first provider (p50: 38) | 144 | 697–760 | 140 | gain 4; 2.5 × floor | met |
| not found (p50: 280–288) | 522–554 | 5,837–12,310 | 300–330 | gain 5; 2 × floor | met |
| gateway, first provider | 143–144 | 159–241 | 140 | gain 2 | **missed**: 1.1–1.7 |
| warm gateway, first provider | 143–144 | 144–145 | 140 | gain 1 | a tie |
| warm gateway, not found | 433–436 | 245–328 | 330 | | slower |
| cold client, from process start | 853–1,116 | 1,700–1,934 | 85–140 | 1,500 | met |
| announce, new provider | 348–416 | 1,451–20,004 | | gain 2 | met |
| announce, old provider | 467–669 | 1,569–1,957 | | gain 2 | met |

No system can double the gain at a gateway, where Wayfern is 4 ms above the floor. Warm `fullrt` reports absence after about 10 replies, and proves nothing. kad-dht's announce waits for no acknowledgement.

| Ratio | Measured | At most |
|---|---|---|
| gateway p50 over the floor | 1.05–1.17 | 1.3 |
| worst version pair's p99 over new/new | 1.26–1.32 | 1.5 |
| the same, 60,000 simulated servers, 5% upgraded (`326731a`) | **1.52 and 2.1: missed** | 1.5 |
| p99 after 10% crash, over calm (`lookup-crash.json`‡) | 145 over 206 ms | 2 |
| other keys' p99 beside 20,000 lookups/s of one (`flash-crowd.json`‡) | 1.13–1.31 at 3/8 of the size on 3 cores (`428a5ba`); not run at full size since it missed with 2.7–2.9 (`3fdd3c1`) | 1.5 |

At 5%, old readers walk a keyspace of 20 times as many servers. In the flash crowd, clients' caches answer most lookups. Its [first second](bug-26-seed-dependent-tests.md#the-flash-crowd) decides that p99, since all clients then make their first lookup on shared cores.

| Network | Commit | First provider, p50/p99 | Not found |
|---|---|---|---|
| `lookup-20000.json`, real sockets | `98568dc` | 67/191 ms | 330/569 ms |
| `lookup-60000.json`, simulated | `33b5674` | 73/215 ms | 334/616 ms |
| `lookup-60000-sparse.json`, simulated | `326731a`; `33b5674` | 63/216 ms | 304/659 ms |

With broken links (`run --simulate cut-links-wide.json`, 1,500 servers, `0da0f0d`), every lookup was definite. Not-found p99 was 446 ms with no pair cut, 753 ms with 5% and 930 ms with 15%, for a third more packets.

Among 10,000 real servers, 5% upgraded, all 10,000 walks in each keyspace found the true 20 closest, in 2.3 hops in v1 and 1.5 in v2 (`go test ./test/scale -run Sparse -timeout 20m -args -servers 10000 -keys 10000`, by `a186e14`†).

## Cost

`upkeep.json`, with kad-dht's runs of `228782a`, and `capacity.json`‡:

| Figure | Wayfern | kad-dht | Target gain | Gain |
|---|---|---|---|---|
| bytes per lookup, dense stores | 4.6 kB | 65.6 kB | 10 | 14.2 |
| CPU per lookup | 6.9 ms | 47.8 ms | 10 | **7.0: missed** |
| upkeep per server | 182 B/s | 782–1,294 B/s | 2 | 4.3–7.1 |
| idle client | 24 B/s | | under 100 B/s | met |
| idle CPU per server (`lookup.json`, on different machines) | 1.3–1.6 ms/s | 2.0–2.4 ms/s | 2 | **1.3–1.8: missed** |
| warm answers per CPU second, of a prefix | 14,380 | 3,160 | 10 | **4.6: missed** |
| of one plain key, as kad-dht answers | 28,040 | 2,680 | 10 | 10.5, but **missed** against its best, 6,560 |
| on first contact, with the removed X25519 | 6,250 | 335 | 10 | 18.7 |

Beside `b332a17` (`upkeep.json` at `7582939`, 4 cores each), a lookup takes 3.7 to 4.0 ms against 4.0 to 4.5, and upkeep 174 to 176 B/s against 168 to 169. Idle CPU is 7 to 13% **higher**, in a window that now includes late catch-up.

The target allows 15 µs a warm answer, and `sendmsg` and `pread` alone take 18 µs. With 50,000 small providers, a prefix read costs about 60 µs more.

Idle `wayfern serve` processes with production timers, in three periods of 40 s. Networks of 40 servers and 10 clients ran side by side on 4 cores†. [The journal](wake-ups.md) has the causes.

| CPU time, ms/s | `9970e67` | `cde32cfb` | Target |
|---|---|---|---|
| server | 1.95–2.08 | 0.88–0.95 | 0.7: **missed** |
| client | 0.77–0.83 | 0.20–0.23 | 0.15: **missed** |

## Bulk announces

`announce.json`: 1,000 servers with stores on disk. Wayfern signs, fsyncs and writes two keyspaces; kad-dht does none of these, and its speed varies by half between runs. Wayfern gave no wrong answer. kad-dht's 9 are not diagnosed, and may come from the harness.

| Figure | Wayfern | kad-dht | Target | Result |
|---|---|---|---|---|
| first million, ids per second | 14,530 | 10,590 | gain 2 | **missed**: 1.37 |
| bytes; CPU per id | 4,758; 1,285 µs | 2,194; 1,009 µs | | |
| CPU per copy | 32.1 µs | 50.4 µs | gain 2 | **missed**: 1.57 |
| lookup p99 meanwhile, over calm | 1.04 | 0.96 | 1.2 | met; **missed** in an earlier run, 1.51 |
| renewal, bytes; CPU per id | 1.7; 32 µs | 2,119; 995 µs | gains 50; 20 | met |
| with 1% replaced, bytes per id (`36f4089`) | 87 | 2,142 | gain 10 | met |
| 32 providers of 100 ids, per id‡ | 12.8 kB; 13 ms | 204 kB; 101 ms | gain 10 | **missed** in CPU: 7.6 |
| their renewal‡ | 8.7 kB; 10 ms | 165 kB; 77 ms | gain 10 | **missed** in CPU: 7.3 |
| traffic across two phase steps, peak over mean‡ | 1.02 | | 1.5 | met |

`go test ./test/e2e -run '^$' -bench Announce -benchtime 1x -announce-ids 60000` has 20 server processes in prefer-new. A full one has 1.33 million copies and 4 million filter entries. These are µs of the servers and the provider per copy, in three alternating runs on 3 cores†.

| Stage | `9970e67`, empty stores | `b65c1a5`, empty | `b65c1a5`, full | Target |
|---|---|---|---|---|
| bulk | 29–30 | 9.4–10.5 | 14.8–15.3 | 15, **missed** narrowly in full stores |
| bulk of an old provider | 29–33 | 10.3–10.6 | 15.3–16.7 | 15, **missed** in full stores |
| calls of 5 ids | 275–331 | 242–290 | 249–334 | 240, **missed** |

On nearly full cores, one provider's bulk announce is three times as fast as at `9970e67`, but the p99 of lookups beside it is [worse](bulk-calls.md): 355–642 ms against 281–306, in two runs.

- **Flow control** (`af0bf47`): 60,000 ids on 100 servers take 7.9–8.6 s, against 7.8–8.0 s at `b332a17`, and 100 ids take as long as there (`announce-small.json`).
- **Small providers** write about 3 copies a request, and the fsyncs alone exceed the target. Of 10,000, 9,500 had finished, all confirmed, when a time limit ended the run. Waves of 500 took 26 to 33 s: the first 26 and the last 30 (`small-providers.json` in tmpfs, `d078bc0`).
- **An old provider** takes 1.03 times the time and 1.06 times the bytes of a new one on 4,200 simulated servers, against targets of 2 and 3.
- **One record for a day**, scaled to 30% churn an hour, costs 104 kB and 167 ms (`98568dc`). Repair is 93 kB of it, since each server is replaced 7 times a day. kad-dht spends 3.3 kB and repairs nothing.

### Data movement

`go test ./test/sim/recovery -run BytesMoved -v -timeout 0 -movement-servers 50` at `f877862`, with 33,000 entries a server, a twentieth of production:

| Bytes | Measured | With `-movement-entries 132000` | Target |
|---|---|---|---|
| steady churn, over what joiners must download | 1.25 | | 1.4: met |
| a 25 s split of 30%, of those stored | 0.6% | 0.05% | 1%: met; 1.3% in one of four earlier seeds |
| a rolling restart | 5.6%, with the [push at each restart](bug-209-no-push-after-a-failed-handoff.md) | 1.5%, when the other figure was 2.1% | 1%: **missed**; the command fails from 4% |

The restart moves at most 0.3% of the records; the rest is comparisons. After a loss of 5%, records have 20 copies again in 6 minutes. Under [bulk writes on saturated cores](copies-under-bulk-writes.md), copies take 22 s at p50 and 193 s at p90.

### Joins and returns

[`BenchmarkCatchUp`](../docs/copying.md#benchmark), with 1.3 million copies a server. CPU time and bytes are those of all 21 servers, until they are idle.

| Figure | `022b6e9b`‡, without key filters, one run | `3d039c3d`, three runs at once on 8 idle cores each | Target |
|---|---|---|---|
| join: CPU time a copy | 137 µs | 19–21 µs | 12 µs: **missed** |
| join: bytes a copy | 228 B | 155–156 B | 150 B: **missed** |
| join: until ready | 74 s | 12 s | 15 s |
| the joiner's peak memory | 165 MB | 261–270 MB | |
| return after an hour: CPU time | 122 s | 13–14 s | 4 s: **missed** |
| return: bytes | 32 MB | 9.4–10.5 MB | 5 MB: **missed** |

## Resources

| Process | Result | Target |
|---|---|---|
| server with 1.33 million copies and 4 million filter entries (`-bench ServerFootprint`) | 156 MB resident and 181–184 at the peak, 260 MB of disk, and ready 8 s after `SIGKILL` (`3d039c3d`, two runs). `9970e67`, without a filter: 90–92 MB, 299 MB, 6–7 s. | 160 MB; 300 MB; 2 s, **missed** |
| full v2 server, 5% upgraded, quota of a million‡ | 122 MB, 225 MB of disk, no loss | no exhaustion |
| provider of 5 and 50 million ids (`8363015`†) | 363 and 427 MiB; 155 B of disk an id | under 512 MB; flat, which is **missed** |

That provider's writes are mocked. With flow control, 5 million ids take 334 MiB†.

## Gateway

`go run ./lab/gateway --records 10000 --overhead-rate 0 --burst 0 --duration 5s --rates 500` runs a gateway, 40 servers and an open-loop generator on one machine. In three alternating runs on 4 cores†, no lookup failed:

| Per lookup | `9970e67` | `bb11a794` | Target, at 1,000/s on 8 cores |
|---|---|---|---|
| gateway's CPU time, µs | 1,389–1,579 | 1,120–1,403 | 600: **missed** |
| servers' CPU time, µs | 3,131–3,654 | 1,669–2,300 | 850: **missed** |
| not found, p99, ms | 30–80 | 8–21 | |

On 8 cores, 14 to 22% fail at 4,000 lookups/s (`ec21d979`), so the target of 6,000/s is **missed**. On 32 cores, `8305aa7` served 5,000/s with a p99 of 7 to 17 ms, and **missed** 10,000/s, at which 0.2 to 15% failed. HTTP adds 0.6 to 1.7 ms at p99, which **missed** the target of 1 ms in two of eight runs (by `9bacb4d`).

## Coordinators

`wayfern-lab coordinators --servers 60000 --load-factor 3` loads five real coordinators with three times the production renewals and churn, and kills the leader. Its servers are replayed, and verify no view. No lease lapsed, at 126,000 grants/s on about one core each; the oldest reached 8.8 s of 10 (`ab42d60`†). With 8 cores for all of it, the servers never join. At five times the load (`f08c2e9`), the crash lapsed 14 leases: a shard saturates near 45,000 grants/s.

With 60,000 members and 49 hours of churn, a snapshot is 105 MB per keyspace.

## Faults and the census

- `wayfern-lab seeds --count 10200` at `c8d36d4`, 9.4 million lookups: one seed failed, because the fault injector signed a valid record. With that corrected, all 919 seeds that use it pass. 5,891 of 782,698 calls outside faults failed, in 697 seeds; in 646 of them the schedule had destroyed a quorum, caused a hold or isolated a new peer. The [survey](seed-survey.md) has the causes, and one step below a gate in another range, from a [limit of the census](../docs/migration.md#accuracy-and-limits).
- `run faults.json` **passes 2 runs of 6** on 32 idle cores, at `1f59557`. All six had no violation, reached new-only and stepped back. Outside faults they found all stored content and stored every announce, but only 99.65 to 100% of the absent lookups were definite, [against a target of 99.9%](bug-313-faults-scenario-got-worse.md).
- `go test ./internal/coordinator -run ChurnIsNoSplit -v -timeout 0 -full-soak` models 60,000 servers without an operator. At 30% crashes an hour, losses that look like a split hold 0.34% of the keys once a horizon has passed, in [one run](split-detection.md#holds-until-expiry). [Key filters](../docs/key-filter.md#measurements) answer there for content that was never announced.
- Among 2,000 simulated servers and 20,000 clients, the client share is within 0.09 points, with lost heartbeats or false reports; the target is 1.

## Recovery

`recovery-*.json`: 44 servers with 1.33 million copies each, two to a one-core [machine](../docs/performance.md#many-machines), default timers and 30% churn an hour. The [journal](recovery-runs.md) has every run.

| Condition | Commit | Result | Target |
|---|---|---|---|
| 5%; 15% of pairs cut | `919825c` | 100%; 99.99% definite, all `STORED`; not-found p99 1.1; 1.2 × calm | 99.9%; 2; 3 |
| the same for 24 simulated hours (`cut-links-day.json`) | `0da0f0d` | 99.999%; 99.99%, level; at 15%, one joining server lost its lease: **missed** | none expelled |
| 25 s split of 30% | `f2e7a50` | no failure from 9 s after the heal; 0.4% of the bytes | 15 s; 1% |
| 40% upgrade; 50% more join | `270d40b` | no failure; counted in 3 s | 99.9%; 30 s |
| rolling restart | `0da0f0d` | 12 of 32,692 lookups shed; 5.8% of the bytes: both **missed** | none; 1% |
| 5% lost | `270d40b` | no failure; 20 copies in 9 minutes; not-found p99 1.41 × calm | 30 minutes; 1.5 |
| churn alone, 16 minutes | `0da0f0d` | 1.1 × the joiners' bytes, with copies still due | 1.4 |

## Overload

[Overload](../docs/overload.md) has the policy, and the [journal](admission.md) each run. 800 servers run on 40 one-core [machines](../docs/performance.md#many-machines) with `--processes 1`, under open-loop load, at `1c88dec`. Either they make the lookups (`lookup-overload.json`), or 2,400 clients on the same machines do (`lookup-overload-clients.json`). Ranges cover the 10 s intervals of one run. That commit read 6 saturated replicas for stored content, and this one [reads 20](bug-24-incomplete-found.md), so its capacity is lower.

| Definite lookups/s | From servers | From clients | Target |
|---|---|---|---|
| capacity (`lookup-ramp.json`, `lookup-ramp-clients.json`) | 3,830 | 3,740 | |
| 6,000 offered | 3,130–3,590 | 2,600–3,200 | from servers 2,800 and 80% of capacity: met; from clients 70–86%: **missed** |
| 28,000 offered for 15 s; 20,800 for a minute | 2,930–3,340 | 2,660–2,920 | 50%: met, at 7.3 and 5.6 times the capacity instead of 10 |
| p99 of the answered ones, over the minute at 6,000 | 0.72 s | 0.90 s | 1 s: met |
| the same at the higher rates | 1.43 s | 0.85 s | 1 s: **missed** in the short run |
| the same in the first 10 s of a step | 1.0–1.6 s | 1.4–1.5 s | |
| refused below 70% of capacity | up to 1.0% | up to 1.1% | none: **missed** |
| failures from 5 s after the load | 1 in 236,000 | none | 0.1%: met |

No split was suspected. At that commit an overloaded peer ended its slow lookups, which bounded that p99: 0.2 to 4% of those that read most replicas ended so. The run from servers had no wrong answer in 665,000 lookups, and no running server lost its lease. `b332a17` answered 160 to 700 a second there, and did not recover.

- **Clients that rarely have two lookups in flight** **miss** 80%: of a capacity of about 330/s, 5,000 of them get 110/s at 1,650/s and 58/s at 5,150/s. From 5 s after the latter, 95% of their lookups are definite (`simulated-overload-clients.json`, simulated only, one run). With 1,000 clients they get over 90% at 3 times the capacity; the [journal](occasional-clients.md) has the steps.
- **A failing lookup** sends 1.4 to 2.9 times the requests of a calm one while the coordinators are down. With 5 replicas down too it sends up to 3.8 times, which **misses** the target of 3 (`TestFailingLookupCostsAFewCalmOnes`).
- **Bulk announces at 12 times what servers store** were all `STORED`, and all 15,569 lookups were definite (`write-overload-machines.json`, 11 machines, two seeds, `0da0f0d`). Up to 1.6% of writes were refused or timed out, and an estimated 1.5% of bytes were retransmitted; the target is 5%.
- **Slow links:** a bulk announce raises p99 from 98 to 167 ms for stored content and from 191 to 317 ms for absent content. That factor of 1.7 **misses** 1.5 (the first 3 minutes of `slow-links.json`, 30 machines, `0da0f0d`). In the whole scenario (`270d40b`) no call failed, but only 0.6 of 1.5 million ids ended, and copies for joining servers raised p99 to 237 and 579 ms.
- **A burst** of 20,000 `Find` calls is all definite, with a p99 of 2.5 to 3.4 s, on 32 cores shared with 40 servers (`lab/gateway`, `8305aa7`).
- **`scale.json`** runs 20,000 peers on 32 cores and one disk, and needs 60 GB. It passed **two runs of three** (`ec91148`), with 99.995%, 99.994% and 99.83% of the lookups answered, and none wrongly. In alternate runs `9970e67` answered 9 to 54%. A fifth of its 507,000 ids have no result when it ends.

## Many machines

- `scale-production.json` has 1,800 servers and 18,200 clients, each in its own process. It offers 60 million records, upgrades from 40% to 99%, splits off 30% for 25 s, cuts the power of 5% and steps back, under 1,200 lookups/s and 30% churn an hour.
- `scale-wide.json` has 20,000 servers, 5% upgraded, and raises the lookups from 4,000 to 120,000 a second.

These runs of `scale-production.json` are at full size, on machines of 4 cores. Each went through both cutovers, the split, the power loss and the step back, without a wrong answer. The journal says [where their time went](where-the-time-goes.md).

| Commit; machines | `b65c1a5`; 128 | `a46ee41`; 128 | `a46ee41`; 124 | Target |
|---|---|---|---|---|
| CPU time that other guests took in the bulk writes: p90; worst machine | 25%; 69% | 36%; 89% | 13%; 75% | |
| definite lookups, except during a fault and the 30 s after it | 99.997% | **99.79%** | 99.989% | 99.9% |
| ids `STORED`, of 60.57 million | 99.99% | **95.2%** | 99.99% | 99% |
| first provider p99, ms: bulk writes; each wave of upgrades | 118; 137, 214 | 287; 254, 622 | 129; 128, 73 | twice the calm one |
| not found p99, ms: the same | 219; **1,752, 1,847** | 569; **6,998, 6,499** | 248; **3,897**, 143 | twice the calm one |

On 1,000 machines, its [last run](scale-runs.md) (`98568dc`) predates relays and admission control, and collapsed. `scale-wide.json` at that commit held 40,000 lookups/s on 124 machines with one failure in 2.4 million, but at 5 to 15 times the calm p99, against a target of 2.

`scale-overload.json` has the faults of the first during its bulk writes. With `--scale 0.1` and `0.3`, [every run](hundred-machines.md) below reached new-only and stepped back without a violation, and found all stored content outside faults.

| Machines | 100 | 100, 5% of links cut | 300 | 300, 5% cut | Target |
|---|---|---|---|---|---|
| commit | `b12634a` | `f289fe4` | `df76615` | `1d9f59b` | |
| definite, whole run | 98.4% | 98.1% | 97.9% | 97.8% | |
| absent content `NOT_FOUND`, outside faults | 99.98% | **99.44%** | 99.91% | **99.85%** | 99.9%: **missed** with cut links |
| its recovery from the split | 0 s | **50 s** | 6 s | 6 s | 15 s |
| ids `STORED`, of those planned | 94% | 84% | 58% | 57% | |

On 300 machines, most of those failures follow three crashes in one replica set within 5 s.
