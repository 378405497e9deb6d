# Short queues under overload

Problem: after [admission.md](admission.md) the network kept its goodput under overload, but answered lookups had a p99 of 2 to 13 s, and a step in the load cost 10 s.

All runs are single runs on 40 one-core machines with `--processes 1`. These machines were about 30% slower than the earlier ones, so I measured the old code again. Most runs are shortened: 20 s at 6,000/s, then 15 to 20 s at 28,000/s from servers or 20,800/s from 2,400 clients. Goodput rises by a quarter over two minutes as sessions and views accumulate, so only equal windows compare.

## What the counts showed

- One lookup of each of 2,400 clients is 48,000 reads, or 1.5 s of work. No limit of 1 or more can keep the queues short.
- In the first 2 s of a step, servers measured a median delay of 100 ms and callers 380 ms. The rest is outside the server's process, where no threshold sees it.
- Callers underestimated the steady delay (median 6 ms, against 25 ms at the servers alone), because baselines learned under load include the queue.
- Most lookups of a client began with a walk, whose hedges had no backoff. A lookup at the start of a step sent 36 to 41 requests.

## Steps, from clients

The steps build on each other. Definite lookups/s at 6,000/s, and the p99 of the answered ones.

| Step | Seconds 2 to 5 | Seconds 10 to 20 | p99 then | At 20,800/s, seconds 10 to 20 |
|---|---|---|---|---|
| `bf9f6a5` | 560 | 1,020 | 10.8 s | 840 |
| Marked replies; F+1 reads for a provider; idle time by a lookup's duration | 520 | 1,900 | 2.6 s | 1,460 |
| Idle time by queue delay; a deadline under overload; no forecast | 1,200 | 1,910 | 1.09 s | 1,570 |
| Delay against the calm mean round trip; serial reads until one is prompt | 1,130 | 2,480 | 0.87 s | 2,170 |
| Backoff in walks; later retransmission of first contacts; 20 reads for absence | 1,820 | 2,660 | 0.94 s | 2,400 |
| No second lookup before the first reply; one view request while silent | 2,290 | 2,670 | 1.03 s | 2,380 |
| Marks from 30 ms instead of 60; prompt below 50 ms instead of 100 | 2,540 | 2,750 | 1.00 s | 2,490 |
| Pools of workers exempt; idle time from 50 ms (`c7c8445`) | 2,260 | 2,860 | 1.11 s | 2,870 |
| Refusals resume sooner; paced silence (`1c88dec`, the unchanged scenario) | | 3,110 | 0.76 s | 2,850 |

From servers the same window went from 1,930/s and 2.1 s to 3,470/s and 0.61 s. The binaries of the last two rows were built before those commits' final rebase.

## Each change alone

On the machines, I switched one setting for 10 s of a steady overload. Neighbouring windows differ by about 3%, and drift upwards.

| Setting | Definite/s, against the windows beside it | Kept |
|---|---|---|
| The forecast of thresholds | 2,150 against 2,090–2,180, with a p99 of 1.39 against 1.1–1.2 s | removed; the parent of `c7c8445` has it |
| No gate for silence or congestion | 2,180 against 2,150–2,180 | its rule for congestion removed |
| 20 reads for absence instead of 18 and hedges | 3,050 against 2,710–2,830; 13 instead of 80–100 lookups/s ended by the deadline | 20 |
| Idle factor 4; 16 | 2,940, with 96 ended; 2,790, with 45. With 20, the model in `callers_test.go` had a longer tail. | 16 |

In the simulator I removed one part of the final code: 200 servers and 600 clients on 10 equal machines, at 3,200/s.

| Without | First 5 s | Next 15 s | p50; p99 then |
|---|---|---|---|
| nothing | 1,423 | 1,496 | 290; 506 ms |
| F+1 reads for a provider | 964 | 978 | 340; 510 ms |
| idle time | 1,435 | 1,485 | 355; 515 ms |
| the deadline | 1,427 | 1,482 | 295; 526 ms |
| serial reads | 1,336 | 1,496 | 190; 326 ms |
| the wait for an overdue first reply | 1,404 | 1,483 | 290; 443 ms |

So the goodput comes from the F+1 reads. The other parts gain little there, and serial reads cost latency. That model has equal machines without stalls and twice the capacity for each client, and it had predicted a p99 of 0.7 s for code that gave 2.6 s. I trusted the machines, where I did not measure these four alone.

## Clients that rarely have two lookups in flight

In `simulated-overload-clients.json`, both the old code and the first version of the new collapsed to no answers, and stayed there at a fifth of the capacity. A lookup without any reply spent the peer's budget of 60 queries, each with retransmissions. A budget for each peer bounds nothing when the peers are many.

| Change | Definite/s, seconds 10 to 20 at 1,650/s | Of 157/s, 5 to 10 s afterwards |
|---|---|---|
| none | 0 | 0 |
| A silent peer doubles the time between queries | 0 | 38 |
| A lookup that is refused for good starts the peer's overload; none widens under saturation | 65 | 147 |
| No early retransmission while silent; served lookups keep the budget; the final limiter | 390 | 157 |

That is about half of the capacity. A refused lookup costs 2 requests of the 13 that an answered one takes, and such a client has too few lookups to learn to send none. I kept the silence gate apart from the limiter, because it also bounds queries that belong to no lookup.

## What failed

**A limit of 1 until the first reply.** It raised the calm p99 of clients with 2 lookups/s and a round trip of 80 ms from about 100 to 160 ms. Lookups now wait only once that reply is overdue.

**A standing queue as an excess.** 35 workers in a closed loop were refused on slow servers. An overload now needs new peaks of the pending lookups, and a timeout above the default opts out.

**Refusals below 70% of capacity remain**, at up to 1.1%. In the two intervals of servers that I split by machine, 80 to 100% came from the readers of one stalled machine. `c7c8445` refused up to 0.7% and had a p99 of 1.1 s at 6,000/s and of 2 to 3 s near the capacity. I chose the shorter queues.

**The cost of a failing lookup** stays at up to 3.8 times a calm one. A new reader reads the second keyspace, which doubles it, and tries a relay for each of 10 dead replicas. The test counts a relayed attempt three times, and also relays to coordinators; without those it is about 3.3. Fewer relays would cost answers over broken links, so I left it.

## Regression checks

- `lookup.json`, simulated, seeds 1 to 3, before and after: p99 of the first provider 142 and 141–142 ms, of absence 464–537 and 438–546 ms. Gateways are within 1 ms.
- `faults.json`, simulated, passes. `cut-links.json` and `mute-majority.json` keep their shares of answers.
- A burst of 20,000 `Find` calls on a busy machine was all definite, twice before and twice after, with a p99 of 5.4–6.5 and 4.1–5.4 s.
- `TestReaderWithAllServersPausedIsUnavailable` passed 30 times of 30 on that machine.
