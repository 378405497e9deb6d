# The largest runs, and the projection

This was docs/scale.md at `50857f7`. [Performance](../docs/performance.md) has the current figures.

The largest runs have 20,000 peers. None gave a wrong answer, but **the migration on 1,000 machines failed on availability** and did not reach new-only. Each is one run at commit `98568dc`, unless it says otherwise.

| Run | Lookups | Violations | Definite answers in the whole run |
|---|---|---|---|
| [Production mix](#production-mix-on-1000-machines), 1,000 one-core machines | 1,182,310 | 0 | **about 55%** |
| [20,000 servers](#20000-servers-at-the-production-lookup-rate), 124 eight-core machines | 5,238,214 | 0 | **about 87%**; all but 1 of 2.4 million at 40,000 lookups/s |
| [Production mix with few records](#one-machine), one 32-core machine | 192,919 | 0 | 100% |

The first two shares are computed from the tables below. The second run has no injected fault, so it misses the target of 99.9%: it ends with three times the production load.

Separate machines are AMD EPYC virtual machines with 4 GiB a core and an MTU of 1,500. Round trips take 2 to 3 ms, through tunnels that use the machines' cores, and processors differ by up to a factor of 2. The lab says what such a run does not check.

## Production mix on 1,000 machines

```sh
wayfern-lab run lab/scenarios/scale-production.json --processes 0 --dedicated 1 \
    --hosts HOSTS --index INDEX --start-at TIME --history history-INDEX.jsonl.gz
wayfern-lab check --timeline --plot timeline.svg history-*.jsonl.gz
```

1,800 servers and 18,200 clients run on 999 one-core machines, each peer in its own process. One 8-core machine runs the five coordinators. The scenario offers 60 million records in 5 minutes. Then it upgrades from 40% to 99% in two waves, splits off 30% of the machines for 25 s, cuts the power of 5%, and steps back, under 1,200 lookups/s and 30% churn an hour. The run below raised `request_timeout` from 3 s to 5 s, because tunnels among so many machines open on demand.

| | |
|---|---|
| Cold start, spread over 60 s | All servers were listed by 75 s. At 120 s, 8 peers were not ready. |
| Stored content `FOUND`: outside faults and suspected-split holds; inside | 233,425 of 233,426; 67.8% |
| Absent content `NOT_FOUND`: the same | **63.4%**; 7.0% |
| Ids `STORED` | 28.8 million, of 34.9 million offered and 60.6 million planned |
| Phases | prefer-new at 840 s, and the step back at 1,063 s. **New-only was never reached.** |
| Recovery from the split and the power loss | **none** |

![p99 latency, success and adoption on 1,000 machines](scale-timeline.svg)

Two causes overlap, and this run cannot tell their shares:

- **Links failed.** 90 s into the load, about 190 machines had missing, full or silent tunnels, and nearly every machine had peers that did not answer. `NOT_FOUND` needs 18 of 20 replicas, so about a fifth of absent lookups failed while most machines still had idle time.
- **The overload sustained itself.** 41% of the machines were saturated when the upgrades began, and 98% after the split. Kernel and steal time then took 70% of a core. The network still sent 520 to 780 MB/s when it stored nearly nothing, and in the last three minutes 79 to 94% of all lookups failed.

### Smaller sizes

| Scenario, on one-core machines | Commit | Result |
|---|---|---|
| An earlier timeline of the same scenario, 2,000 peers on 100 machines | after `2a8d514` | No violation in 107,257 lookups. Outside faults and holds all 6 million ids were `STORED`, every phase was reached, and no lookup failed before the split. After it, 11 to 26% of absent lookups stayed `UNAVAILABLE`, from a defect that is fixed. |
| A shortened one, with the split 15 s after the bulk writes | before `f08c2e9` | With that fix, `NOT_FOUND` was back everywhere about 90 s after the heal. The target is 30 s. |
| `scale-overload.json`, 600 peers on 30 machines | before `bc7de40` | No violation in 22,205 lookups. **`NOT_FOUND` returned 5 to 6 minutes after the heal.** |

`scale-overload.json` is the harsher timeline: the upgrades and the split happen during the bulk writes, at 260 times the production write rate, with the default timeout. It misses the availability target, and has not run at full size.

### Cost per peer

| Peers, 20 to a machine | 200 (`4bb3274`) | 2,000 (`4bb3274`) | 20,000 |
|---|---|---|---|
| Mean hops in the first minute | 1.0 | 1.2 | 1.6 |
| Idle CPU | 1.0 ms/s | 0.55 ms/s | 0.51 ms/s |
| Idle bytes sent | 200 B/s | 70 B/s | 105 B/s |
| Idle resident memory | 32 MB | 33 MB | 31 MB |

These include the coordinators, and the memory is that of the lab's worker, which links more than `wayfern` does. Storage has a server's own. Costs under load were not compared, since the largest run was overloaded.

## 20,000 servers at the production lookup rate

```sh
wayfern-lab run lab/scenarios/scale-wide.json --dedicated 1 --hosts HOSTS --index INDEX --start-at TIME --history history-INDEX.jsonl.gz
```

The servers run in 8 processes on each of 123 machines, with 5% upgraded, 30% churn an hour and default timers. All were ready 77 s after a start spread over 60 s. All 10 million ids were `STORED`, at about 110,000 a second. Half of the lookups are for absent content. The ranges are over bins of 10 s.

| Lookups/s | For | Failed | First provider p99 | Not found p99 | Mean hops | Idle CPU |
|---|---|---|---|---|---|---|
| 4,000 | 20 s | 0 | 17 to 18 ms | 29 to 32 ms | 2.4 | 80% |
| 40,000 | 60 s | 1 of 2.4 million | 115 to 258 ms | 161 to 343 ms | 2.2 to 2.4 | 29% |
| 60,000 | 10 s | 1.2% | 4.5 s | | 2.1 | 13% |
| 80,000 | 10 s | 4.8% | | | 2.0 | 5% |
| 120,000 | 10 s | 50% | | | 1.6 | 2% |

40,000 lookups/s hold, but **p99 is 5 to 15 times that at a tenth of the load, against a target of 2**. The network saturates between 40,000 and 60,000 a second, on CPU: a lookup costs 11 ms in the peers, and the tunnels take more. A profile of 2,000 servers showed about 21 queries a lookup, and no single hot spot. Past saturation the traffic grows faster than the load, and 10 to 20 s after the overload a third of the lookups still failed. Five stored ids timed out once as it began and were not found again before the end, so the checker lists them as suspected losses.

![p99 latency and success with 20,000 servers](scale-wide-timeline.svg)

## One machine

```sh
wayfern-lab run lab/scenarios/scale-light.json --dir /dev/shm --history real.jsonl.gz
```

This runs 1,800 servers and 18,200 clients on real sockets, with the round trips of six regions, through the first cutover. One run at commit `8d060ec`, on 24 cores of a shared AMD EPYC guest, with disks on tmpfs:

| | |
|---|---|
| All peers ready, after starts spread over 120 s | 137 s |
| Lookups, at 300/s; violations | 33,309; 0 |
| `FOUND`; `NOT_FOUND`; ids `STORED` | 100%; 100%; 100% of 105,999 |
| Cores while joining; at the peak | 14; 18 |
| Resident memory at the peak | 27 GB |

`scale.json` starts the same peers within 60 s, with four times the lookups and five times the records. It passes on all 32 idle cores: every peer was ready at 77.5 s, and every lookup was definite. The machine is saturated for part of it, so first provider p99 is 1.3 to 1.5 s. On 16 cores, half its size collapsed.

## Coordinators

```sh
wayfern-lab coordinators --servers 60000 --load-factor 3
```

Five coordinators carry three times the renewals and churn of 60,000 servers over real sockets: 126,000 grants a second, on about one core each. In three runs at commit `f08c2e9`, no lease lapsed during the joins, under that load or after a crash of the leader. The oldest lease was 9.6 s old, of 10 s, as the joins ended. At five times the load, the crash lapsed 14 leases. The servers are replayed: they have their own keys and sockets, but verify no view. Coordinators has the figures.

## Projection to production

```sh
wayfern-lab run lab/scenarios/scale-light.json --simulate --history simulated.jsonl.gz    # 14 CPU minutes
GOMEMLIMIT=40GiB wayfern-lab run lab/scenarios/projection.json --simulate --history large.jsonl.gz    # 112 CPU minutes, 42 GB
wayfern-lab project real.jsonl.gz simulated.jsonl.gz large.jsonl.gz
```

The table has the last 30 s of each run. The first two columns are one scenario at commit `8d060ec`, and check the simulator. The third is at the earlier commit `38fe109`.

| | Measured | Simulated | Simulated, 60,000 servers |
|---|---|---|---|
| Servers; clients | 1,798; 18,164 | 1,796; 18,159 | 59,860; 18,157 |
| All ready, after starts spread over | 137 s, 120 s | 137 s, 120 s | 77 s, 60 s |
| Lookups/s; definite answers | 305; 100% | 302; 100% | 1,205; 100% |
| Mean hops | 1.53 | 1.52 | 2.49 |
| First provider, p50 / p99 | 57 / 229 ms | 35 / 156 ms | 59 / 194 ms |
| Not found, p50 / p99 | 288 / 703 ms | 267 / 544 ms | 311 / 526 ms |
| Sent per peer | 1,088 B/s | 789 B/s | 553 B/s |
| Sent by all coordinators | 97 kB/s | 100 kB/s | 5,292 kB/s |
| CPU of all coordinators | 0.27 cores | not simulated | not simulated |
| Writes per record | not measured | 6.2 kB, in bulk | 19.6 kB, one by one |

The simulator matches hops and the coordinators' traffic. It has no handshakes or queues: its medians are about 20 ms too low, its p99 a quarter to a third too low, and real peers sent 1.38 times its bytes.

**Every figure below is projected, not measured**, for 60,000 servers, 600,000 clients, 40,000 lookups a second and 2 billion records. Bytes are requests plus replies, and include the factor 1.38.

| Projected | Value | Derived from |
|---|---|---|
| Mean hops | 2.5 | the third column |
| First provider; not found, p50 | about 80 ms; 330 ms | the third column plus 20 ms |
| Sent by all coordinators | 5.1 MB/s | the third column, times the measured 97 / 100 |
| Per client: lookups and upkeep | 1.1 kB/s | the bytes of clients' calls |
| Per server: upkeep | 0.65 kB/s | the bytes of all other calls but writes |
| Per server: calls of clients | 11 kB/s | 10 clients per server |
| Per server: writes | 1.6 to 17 kB/s | a billion new records a day in bulk, up to those and all renewals one by one |
| Per server: copies after churn | 24 kB/s | 30% of its records an hour, at the bulk cost |

The simulated peers had started only 1 to 2.5 minutes before, and sent heartbeats four times as often as by default, which overstates upkeep. Their stores were nearly empty, which understates the bytes of a lookup and of repair. CPU time and disk are not projected.
