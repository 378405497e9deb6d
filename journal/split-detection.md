# Telling churn from a split

## Problem

At 60,000 servers and 30% silent crashes an hour, coordinators had 3,545 suspects after 75 minutes without any split. A tenth of all keys could not prove absence, and the suspects kept adoption below the gate. Small networks never showed it, since their threshold is several times their mean.

There were three causes. The first was reported; the others came from working out the rates before changing code.

| Cause | Size |
|---|---|
| Losses were counted over 26.5 s (the expiry window plus the overdue members) and compared with the mean of 21 s. | A mean of 132 against a threshold of 158. |
| The keyspace's test trusted `churn_rate` exactly. | With 130 losses a window, a rate that is a third too low is 4 standard deviations. |
| Regional tests had a fixed probability per evaluation, but there are 2,000 regions and each false alarm lasts an hour. | Computed at 60%: 0.35% of keys from "4 in a region", and 0.062% from "3 at once". |

The last figure is a floor. Three crashes of one replica set within 3.3 s look exactly like a split of three, and at 60% they happen to 0.062% of keys an hour. No detector can keep "any 3" at that rate and hold under 0.05%.

## Options

Only the chosen one was built; the others' figures are computed.

| Option | Verdict |
|---|---|
| Correct the window only | Fails from about 40% churn, on the second cause. |
| Assume twice `churn_rate` everywhere | Passes up to 60%, but fails again at 75%, and gives up "any 3" at the default rate. |
| Measure the rate, without headroom | A step in churn makes 1,500 suspects in the 2.5 minutes that the median needs. |
| **Measure it, with headroom of 2 for counts, and a budget of held keys for coincidences** | Chosen. |

- The measurement is the median of 15 windows, so a split does not move it. It is capped at 4 times `churn_rate`, because a split that flaps for minutes would otherwise become the norm.
- Every coordinator measures from the entries that it applies. That needs no stored format, and a new leader has the figure.
- A coincidence now needs servers that share a key, not only a region. Others could never hold a key.
- The count is the smallest whose false alarms hold under 0.02% of keys: 3 up to about 45% churn, and 4 above. With a short write grace it stays 3 at much higher rates.

## Result

`go test ./internal/coordinator -run ChurnIsNoSplit -v -timeout 0 -full-soak` runs the real expiry decisions, roster and governor with modelled renewals, 60,000 upgraded servers and default parameters. Each run took 11 to 16 minutes, and reached new-only after 73.3 simulated hours, which is the dwell time plus the horizon.

| Crashes an hour | Keys held, mean | Highest of 440 samples | Most suspects |
|---|---|---|---|
| 15% | 0.0011% | 0.046% | 3 |
| 30% | 0.0071% | 0.066% | 9 |
| 45% | 0.0043% | 0.056% | 7 |
| 60% | 0.0007% | 0.035% | 4 |

One false alarm holds up to 0.046% of the keys, so two or three at once pass 0.05% for a while. After each run, splits of a replica set, of 4 replicas and of 1% of the servers were all noticed, and so was one of 3 replicas at up to 30%.

## Holds until expiry

Since [bug 2](bug-2-hold-ends-at-write-grace.md) and [bug 3](bug-3-staggered-splits.md), a false alarm lasts H, and requested spreads replace the coincidence count, so the figures above are outdated. This is the same soak at 30% crashes an hour, with spreads that are confirmed in 500 ms and with pending losses. It has one sample of 100,000 keys for each row.

| Hours | Keys held | Suspects |
|---|---|---|
| 24 | 0.049% | 52 |
| 48 | 0.152% | 109 |
| 72 | 0.426% | 151 |
| 96 | 0.278% | 121 |
| 120 | 0.391% | 117 |

It reached new-only after 124.7 hours. The mean was 0.207%, and the highest sample 0.479%. From 54 hours on, the 12 logged samples have a mean of 0.34%, against 0.0071% for holds that lasted 1 h. The former bound of 0.05% would need holds that end before their records, so it was [replaced](test-changes.md#pending-losses). Other rates were not measured over H, and their bounds are computed. With 1,000 servers the soak reached new-only after 123.7 hours, the dwell time and two horizons, so its timeout rose from 96 to 144 hours.

The model has [reported views](production-limits.md#the-other-parts) only since then, which later listing prefixes made necessary.

## A coordinator that cannot write

Raft's output waits for the disk, but its input did not. After 5 minutes with a full disk, a follower sent 6,678 messages at once, and it kept its shard of the renewals because it still answered. It now refuses Raft messages while a write has failed or is older than an election timeout. The only coordinator of a network had the same fault through leadership confirmations, since nobody deposes it: 2,731 messages.

Lost durable writes were noticed only if a reachable coordinator had heard of them. The log now has the stores' watermark (`lost-writes.md`). A damaged log is set aside, unless there are fewer than 3 coordinators, where an empty disk would found a second history.
