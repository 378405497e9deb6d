# The harsh migration on 100 and 300 machines

Problem: `scale-overload.json` upgrades, splits and cuts power during bulk writes at 260 times the production rate. Before relays and admission control, `NOT_FOUND` took 5 to 6 minutes to return after its split on 30 machines ([the largest runs](scale-runs.md)). It must pass unchanged on 100 machines, and then on 300, before a run at full size is worth its cost.

```sh
wayfern-lab run lab/scenarios/scale-overload.json --scale 0.1 --processes 0 --dedicated 1 \
    --hosts HOSTS --index INDEX --start-at TIME --history history-INDEX.jsonl.gz
```

2,000 peers run on 100 one-core machines, and the coordinators on one more. The MTU is 1,500. Each row is one run of about 75,000 lookups, and none had a violation.

| Code | Definite: whole run; outside faults | After the split: stored; absent | After the power loss | Ids `STORED`, of 6 million planned |
|---|---|---|---|---|
| before `dc021c6` | 92.5%; 94.0% | 185 s; 184 s | absent content did not recover | 4.31 million |
| `dc021c6` | 93.6%; 94.8% | 7 s; 32 s | 210 s | 1.36 million |
| `375242d` | 97.9%; 99.4% | 0 s; 0 s | 11 s, with later bursts | 1.44 million |
| `375242d`, 5% of links cut | 97.5%; 99.1% | 0 s; 3 s | 203 s | 1.33 million |

All reached new-only and stepped back, and all miss the target of 99.9%. Ids count only once their `Provide` call has ended. The [later runs](#the-runs-that-pass) pass.

## What failed at `375242d`

At `375242d` both runs found all stored content, inside faults too. Without cut links, no lookup failed before the split, or between the heal and the power loss. Two bursts of absent lookups ended `UNAVAILABLE`:

| Seconds after the power loss | Failed lookups, without cut links | The reason that they gave |
|---|---|---|
| 0 to 60 | about 210 | replicas "new to the key, with earlier replicas unread", mostly beside replicas that did not reply |
| 90 to 140, from the step back on | about 350 | the same, in both keyspaces, and mostly with every replica answering |

The run with cut links has the same two bursts, and about 50 such failures a minute after the heal. The first failing lookup of the second burst began 1.5 s after the operator's step back, and 10 s before the lab saw the new phase. So look first at what a new policy does to open gaps whose sources are dead. That is not traced. The gaps are open so long because the bulk writes starve the copies (below). The simulator reproduced the earlier fault with `stalled_copies`, which is the cheapest start.

Not-found p90 outside faults was 730 ms for new readers, on machines that were about half busy and have round trips of 3 ms.

## What failed in the first two

- **Gaps stayed open after the region split.** A source that had been removed in another region was never reported, so its successor waited for it. [Absence without copies](absence-without-copies.md) has the fix.
- **Servers shed reads that were not the load.** A server saturated by writes raised its threshold, and refused lookups without freeing anything. A server with few reads that spends its time on writes now refuses none.

## Repair competes with the writes

Requests of the second run, with bytes in both directions:

| Purpose | Calls | MB |
|---|---|---|
| announce (`Reserve` and `Store`) | 10.3 million | 19,040 |
| catch-up | 522,000 | 23,850 |
| repair | 623,000 | 21,980 |
| reads and walks | 3.9 million | 1,940 |

Repair and catch-up moved 2.4 times the bytes of the announces. Repair compares replicas while a provider is still writing to them, and so copies entries that are on their way. It also makes no reservation, so it is not subject to the back-pressure that holds providers. [Copies under bulk writes](copies-under-bulk-writes.md) has the fix. The first ideas were: leave entries younger than a write's retry period out of repair's summaries, and have repair reserve like a provider at a lower priority.

## The runs that pass

The step back was a coincidence. Three causes remained, and each was found by logging state at the moment of a failure:

1. [Background workers starved the runner](lanes.md), so leased servers answered no read.
2. [A gap with two removed sources had no spare](absence-without-copies.md), and [copies](copies-under-bulk-writes.md) were too slow to close it.
3. [Removed servers took the relay attempts of live ones](relays.md).

Each row is one run, with that logging compiled in, and includes the other changes up to its commit. On 300 machines the scale is 0.3, there are 225,000 lookups, and the coordinators' machine has 4 cores. The variant with cut links adds `{"action": "cut_links", "share": 0.05}` at the start of the load. All rows but the first and the last had the [faster X25519](lookup-cpu.md).

| Code | Machines | Links cut | Failed lookups outside faults | Not found, p90 | Ids `STORED` | Verdict |
|---|---|---|---|---|---|---|
| `bf9f6a5` | 100 | | 1,086 | 2,728 ms | 2.84 million | fails |
| `b384c31`, cause 1 | 100 | | 911, see below | 695 ms | 3.39 million | incomplete |
| `b12634a`, cause 2 | 100 | | 6 | 376 ms | 5.63 million | **passes** |
| `f289fe4` | 100 | 5% | 182 | 540 ms | 5.02 million | fails |
| about `4f3fa47` | 100 | 5% | 140 | 541 ms | 3.95 million | incomplete, and fails |
| `df76615`, cause 3 | 300 | | 87 | 379 ms | 10.5 million | **passes** |
| `1d9f59b` | 300 | 5% | 147 | 546 ms | 10.3 million | fails |

The two incomplete runs lost two machines and one, with their histories. In the first, the checker reported 803 records of providers that never announced. The five that it printed name a provider on a lost machine; the others were not examined. No other run had a violation.

## What is left

- **A chance coincidence takes most of the margin on 300 machines.** Churn stops three replicas of one key within 4.5 s, and coordinators hold the range for the write grace of 40 s. About 80 of the 87 failures fall in the 20 s from those stops, and 100 of the 147; 96 are allowed. Rule 9 requires the hold. Not examined: how many of them lie outside the held keys.
- **The other 47 with cut links** are not classified. Known causes are sources of another region, which get no relay, and a crash while a gap has no spare.
- **The run on 100 machines with cut links** was not repeated after cause 3.
- **Bulk announces nearly stop ending after the split.** On 300 machines few `Provide` calls end in the last 6 minutes, while catch-up replies carry 39 GB in the run. That is not traced.
