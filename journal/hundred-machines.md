# The harsh migration on 100 machines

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

All reached new-only and stepped back, and all miss the target of 99.9%. Ids count only once their `Provide` call has ended. No run on 300 machines was started.

## What still fails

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

Repair and catch-up moved 2.4 times the bytes of the announces. Repair compares replicas while a provider is still writing to them, and so copies entries that are on their way. It also makes no reservation, so it is not subject to the back-pressure that holds providers. This is not fixed. Two designs to try: leave entries younger than a write's retry period out of repair's summaries, and have repair reserve like a provider at a lower priority.
