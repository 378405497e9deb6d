# Recovery with production-sized stores

Problem: the recovery targets had been measured only in the simulator, with a fortieth of a production store and no CPU cost. A copy took seconds there, and takes minutes at size.

```sh
wayfern-lab run lab/scenarios/recovery-split.json [--control] --processes 0 --dedicated 1 \
    --hosts HOSTS --index INDEX --start-at TIME --history history-INDEX.jsonl.gz
wayfern-lab check --timeline history-*.jsonl.gz
```

`preload` writes 33,000 records a server, which is 1.33 million copies, directly into the stores. Announcing them would take longer than the run. Each cell below is one run with seed 1, 60 lookups/s and six regions. Bytes are whole messages of repair, catch-up and handoff, as a share of the stored entries' bytes. Ratios are of not-found p99.

| Window | 50 servers on 16 cores, `c31f198` | 44 on 22 cores, `919825c` (links) or `f2e7a50` | 44 on 21 cores, `270d40b` (waves), or 22, `0da0f0d` |
|---|---|---|---|
| 15% cut | 100% | 99.988%; 1.22 × calm; ready in 31 s | |
| 5% cut | 99.75%; 2.5 × calm | 100%; 1.10 × calm | |
| from 15 s after the heal | 100% | 100% | 100% |
| last failure after the heal | 12.5 s | 8.7 s | 12.5 s |
| bytes of the split | 0.2% over the control | 0.39%: all that moved in 90 s, with no control | 4.8% over the control; see below |
| rolling restart | 94.9%; 16% over the control | 100%; 15.4% with the churn's, no control | 99.963%; 5.8% over the control |
| from 15 s after the loss | 99.98%; 1.60 × calm | 1 failure in 22,648; 1.41 × calm | 100%; 1.41 × calm |
| longest missing copy after it | 630 s | 730 s | 520 s |
| upgrades | 99.98%; counted in 7.8 s | 100%; 1.5 s | 100%; 3.0 s |
| joins | 99.98% | 99.95% | 100% |
| churn alone | 99.89%; 1.56 × the joiners' bytes | | 100%; 1.10 × |

## What these figures do not show

- **The columns differ in density too.** With three servers a core, five machines needed up to 9.5 minutes to preload, and repair of the half-filled stores ran into the first windows. So the later runs have two a core, and the gain between the first two columns is not the code's alone. Up to three machines of a later run also preloaded late, by at most 2 minutes.
- **Two machines were lost by their provider.** In the second run of the waves, one history is missing. The checker fails that run, with 1,155 found records whose announces it cannot see; the cells count `UNAVAILABLE` only. In the last run of the split, a machine died 20 s before the load, and the control had no such loss. Its successors copied during the split, so that figure of bytes is no comparison. They had finished 4 minutes before the restarts.
- **The ratio under churn is too low.** 16 minutes have only a few joins, and end with copies deferred or running. No server retains records at the start either, which errs the other way.
- **5% is two servers**, so no range lost three. The first run had three, and a hold.
- The windows of the loss now end 10 s before `declare_crashed`. Lookups that were held until that command had counted as slow answers, and set a p99 of 3 to 6 s in the simulator.

## Causes

| Symptom | Cause | Change, and its gain alone |
|---|---|---|
| 900 of 1,820 failures in the restart, and most in the control, at 1.2 lookups/s a client | A client beside a copying server saw only late replies, and refused its own lookups. | [The new limiter](admission.md). Not measured alone. |
| 0.9 GB of pushed pages, for 10 minutes after the restarts | A push to an empty range never compared it again. | It does after 4 pages (`919825c`): at most 6,144 records instead of 14,216 in its test. With it and two servers a core, a shorter restart pushed about 50 MB; `25396a0` removed the cause, and the last run pushed none. |
| Gaps of a few seconds stayed open for minutes. | One attempt copied the former keys together with a bulk range. | Former keys go first (`919825c`). Only its test shows the gain. I expected this after a restart, but that defers the bulk range anew; it happens after a split. |
| Each restarted server pulled 10,000 to 90,000 records. | In a network younger than the horizon, an early member covers the first epochs of every key, and took them all for its own. | It defers all but the keys that it held last (`0da0f0d`): 11.5 to 9.2 MB in a simulated restart of 186 MB. |
| A copy ran at 0.5 MB/s. | My guess was distant sources. | Yielding to a nearer source changed nothing in 8 simulated joins, and was dropped; the first column had it. `54cc116` copies from four at once. |

## What still misses

- **Bytes of a rolling restart.** Comparisons cost about 0.7%. The rest is records that catch-up pulls, 360 MB of them in the first minute, when two crashed servers were being replaced. The simulator, whose copies are short, shows no such excess with two seeds. I have not traced it. A restart counts as a second loss, which makes a deferred copy early, so the guess is that successors copy what a joiner then takes over.
- **12 lookups were shed** in that minute, by readers on two machines.
- **A third crash while two copies are due** stalls absent keys until the removal. That takes up to 11 s, so the lookups of the first second time out. Single crashes cost up to 9 lookups in the later runs, and 52 in the first.
