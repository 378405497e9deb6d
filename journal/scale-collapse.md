# Why `scale.json` collapsed

## The problem

On 32 cores, `e1c6e05` answers over 99.6% of the lookups of `scale.json`, and `9970e67` answers 58 to 69%. Neither gives a wrong answer. The scenario runs 20,000 peers on one machine, and `e1c6e05` already keeps 26 of the 32 cores busy, so little extra CPU time saturates it.

## Profile

One run of each commit at full size, with `perf record -a -g` for 15 s during the steady load. Each figure is a share of all 32 cores, in percent.

| | `e1c6e05` | `9970e67` |
|---|---|---|
| X25519 | 6.5 | 15.9 |
| the rest of session set-up | 6.7 | 12.1 |
| stores | 16.6 | 11.2 |
| replication | 3.2 | 3.9 |
| garbage collection | 4.4 | 6.1 |
| idle | 15.7 | 6.1 |

Session set-up takes 15 points more, which is all the idle time that there was. A client among 1,800 servers rarely meets one twice, so nearly each of a lookup's 20 reads is a first contact. The stores' share falls only because fewer reads are served.

## Bisection and ablation

The collapse also shows at a quarter of the size on 8 cores. Four variants ran at once on an otherwise idle 32-core AMD EPYC, each on its own cores, in two groups that alternated three times:

```sh
taskset -c 0-7 wayfern-lab run lab/scenarios/scale.json --scale 0.25 --processes 8
```

| Variant | Lookups answered, % | CPU, s | Packets, millions | Repair calls, thousands |
|---|---|---|---|---|
| `e1c6e05` | 99.98, 99.97, 100.00 | 1,372 to 1,527 | 6.7 to 6.9 | 11 |
| `8bcc010`, just before the handshake | 99.70, 100.00, 100.00 | 1,449 to 1,639 | 6.9 to 7.5 | 10 to 12 |
| `bf4f6f6`, the handshake | 80.8, 94.8, 90.7 | 1,807 to 1,997 | 9.9 to 10.7 | 8 to 9 |
| `dc10088`, with requested spreads | 59.4, 86.8, 71.7 | 1,890 to 2,071 | 10.3 to 10.9 | 51 to 85 |
| `9970e67` | 82.6, 64.8, 78.4 | 1,862 to 1,906 | 10.5 to 10.8 | 86 to 100 |
| … without requested spreads | 89.7, 78.4, 88.3 | 1,819 to 1,883 | 10.1 | 7 to 8 |
| … without the handshake | 99.91, 98.16, 99.92 | 1,530 to 1,614 | 7.3 to 7.7 | 29 to 40 |
| … without both | 99.90, 99.52, 99.89 | 1,603 to 1,662 | 7.4 to 7.5 | 9 |

"Without the handshake" uses packet format 1 for every session. Neither switch is fit for release.

## Causes

1. **The handshake.** One commit takes the result from 99.7% or more to between 81 and 95%. It adds over 40% to the packets and about a quarter to the CPU time. A first contact makes five X25519 operations instead of three, and takes two round trips.
2. **Requested spreads feed the saturation.** A late renewal makes the leader ask the whole region to spread, and it repeats a spread that fails. Saturation makes renewals late and spreads fail. In the full-size run, about 200 requests a second caused 2,000 repair calls a second, until the load ended. This costs 7 to 14 points once the handshake has saturated the cores. Without the handshake it cost nothing in two runs, and 1.4 points in the third.
3. **Failure adds work.** Under saturation, walks, requests for views, relays and retransmitted reads grow by factors of about 1.3, 3, 8 and 7.
4. **A remainder.** Without both, `9970e67` takes about 13% more CPU time than `e1c6e05`, in the medians, and is at the edge of the target of 99.9%. About half of that is there before the handshake. It is not traced further.

**Wrong guess.** One earlier run without the handshake answered 85% at full size, which suggested a second cause of similar weight. Here that variant answers 98 to 99.9%. The runs spread widely, since the load is close to the capacity, so single runs mislead. The ablation was not repeated at full size.

## The handoff calls

Both commits make about 250,000 handoff calls in a run with under 20 graceful stops. They are no cause of the regression, and have little to do with stops. A simulated run of `9970e67` at a tenth of the size logged each of its 26,577 handoff sessions:

| Sessions | Purpose |
|---|---|
| 22,840 | ask a replica whether it has caught up on keys that this server once covered |
| 3,162 | compare such keys with a sample of the replicas |
| 269 | hand off at a stop |

Only 51 pushed a record. The network grows from nothing within a minute, so each server has covered far more keys than it ends up with. A handoff skips an empty store, so all servers begin with their first record, and again in v2 after the cutover. Each attempt probes all 20 replicas of each former key's region, and half of the probes are in repeated attempts. If a replica's renewal reported that it has caught up, the probes could go.

## After prekeys, the key filter and the background budget

Causes 1 and 2 and the handoff probes have their fixes, in [prekeys](prekeys.md) and the [background budget](../docs/background-work.md). **The scenario still collapses at full size.** No run had a violation.

| Build | Scenario | Lookups answered, % | Announces `STORED`, % |
|---|---|---|---|
| `b8a0a0c`, with prekeys | 90 s instead of 180, two runs | 32, 36 | 97, 97 |
| `03adb37`, with intents too | the same, three runs | 29, 23, 22 | 76, 67, 59 |
| `433b402`, with fewer reads and intents | whole, one run | 34 | 88 |
| `8d33b8c` | 60 s at a quarter of the size, on 8 cores and tmpfs, one run | 99.9 | 100 |

A third run of `b8a0a0c` ended at its time limit.

**Wrong guess.** The quarter-size runs above made CPU time look like the only limit. But they put a quarter of the load on the whole disk, and announces grow with providers times servers. In the run of `433b402`, announces began to fail before the first lookup, with 13 to 21 cores busy and a fifth of all samples inside syncs. Tasks waited for the disk 97% of the time, and it took about 13,000 writes a second. The first 10 s of lookups then had 99.9% answers. Servers lost their leases next, a hold began, and only then did failures fill the cores.

A write of a few records costs a server four syncs: the intent and the claim, each with its log and its watermark. Each renewal of a membership lease costs two more. By estimate the scenario asks for 12,000 syncs a second.

**Huge pages.** The profile is flat, and many samples are cache misses. Advising huge pages for the lab's workers saved about 9% of the CPU time under load, and cost as much during the start (one pair of runs at 11% of the size). It would speed up only the lab, so it was not kept.

## The disk, confirmed

One whole run of `f01beafe` on tmpfs answered 99.96% of the lookups, on 26 to 30 cores. After [fewer syncs](syncs.md), the scenario ran on the disk, alternately with `9970e67`, on an otherwise idle machine:

| Commit | Lookups answered, % | Ids `STORED`, thousands | New readers' p99, ms: found; not found | CPU, s | Flushes, thousands | Wait for the host's CPUs, s |
|---|---|---|---|---|---|---|
| `9970e67` | 40.2, 54.1, 9.4 | 29, 56, 19 | failed | 8,111, 8,054, 7,273 | 877, 901, 616 | 257, 52, 930 |
| `ec91148` | 99.995, 99.994, **99.83** | 411, 410, 415 | 855, 1,257, 1,308; 1,717, 2,398, 2,875 | 6,940, 6,951, 6,932 | 679, 687, 701 | 30, 9, 6 |

No run had a violation. The second run of `9970e67` is the fairest, since the host starved the others. `ec91148` has other changes too, and a defect of the pollers that starved lanes under overload. Its third run misses the target, which is not traced.

**A blind spot.** The scenario offers 507,000 ids, so even the passing runs leave a fifth without a result. No rate counted those, and the report now names them.
