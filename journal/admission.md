# Lookups under overload

Problem: 800 servers on 40 one-core machines answered about 2,000 lookups/s under a ramp, and 160 to 260/s when 6,000/s were offered. They expelled healthy servers and went on failing after the load. `overload.md` has an earlier collapse of writes and catch-up, and `simulated-capacity.md` the simulator's model.

All runs on machines are single runs of a shortened `lookup-overload.json` (800/s, then 1,800/s, 7,600/s and 26,000/s, 30 s each). "Clients" has 2,400 clients make the lookups. The peers get only a third of a core there: the tunnel, the kernel and steal time take the rest, so a refusal costs nearly as much as an answer. Some machines are a third slower than others.

## What each step gave

Definite lookups/s. The steps build on each other, so each row's gain is the difference to the one before.

| Step | At 6,000 to 7,600/s | At 26,000/s | Clients, at 7,600/s | Notes |
|---|---|---|---|---|
| b332a17 | 160–700 | | | suspected split; 375 of 800/s still 20 s later |
| Prototype: one lookup per peer, 10% retransmissions | 2,590 | | | refuses 1.5 to 4% when calm |
| Adaptive limit and budgets alone | 2,450 | | | p99 3.3 s |
| Those with thresholds that also refuse admitted lookups | 1,400–2,100, at 5,500/s | | did not end | worse than no threshold |
| Admitted lookups exempt; probing; silence budget | 2,830 | 2,610 | 730, split | clients did not recover |
| No retransmission or relay after a lookup's end | 2,830 | 2,780 | 1,300, split | clients recover |
| The same with a target of 40 ms instead of 80 | 2,520 | 2,500 | 1,230, split | p50 230 instead of 470 ms, p99 the same |
| Needless retransmissions penalized; late replies feed the forecast; stale packets dropped; 60 ms | 3,020 | 2,900 | 1,960, no split | retransmissions 23% → 5% of calls |

## What failed, and why

**Thresholds on every request.** I first halved the rank of an admitted lookup instead of exempting it. The load of a slow machine does not fall when it refuses, since every lookup asks all 20 replicas. Its threshold therefore ran to the maximum, and three such machines denied a fifth of all quorums after the other 17 had worked. Now only the first read is refusable, and slow servers act through the callers' forecasts.

**Socket delay as the signal.** In a saturated Go process a read passes the run queue three or four times, so the wait in the socket is a quarter of the delay. The time from arrival to reply works.

**An integrating threshold alone.** A step to ten times the capacity queues 2 s of work in 200 ms. The immediate threshold helps, but the first 5 s still have half of the goodput and a p99 of several seconds. An initial limit of 4 would cure that, and cost every burst on a wide-area network several round trips. I kept 128.

**Asking all replicas after 100 ms of silence.** That saves a round trip when the nearest replica is far, and under overload it made each refused lookup cost 20 requests. It now applies only if no read is overdue.

**Budgets earned by attempts, and per-lookup rules for silence.** With 1,000 simulated clients the network stayed down after the load: replies came after the timeout, so nobody saw a refusal, and probes, walks and retransmissions alone filled it. Budgets are now earned by replies, and one gate in `SendQuery` holds all queries of a silent peer. That gate starved a reader whose 20 replicas had all crashed, because the dead ones took every token. A probe of a random server ends the silence.

**One drowned machine.** At 800/s one slow machine of 40 stayed saturated for good. It got 400 reads/s, 1,000 retransmissions, 860 relayed requests and 970 of their retransmissions. Each caller was within its budget of 20%, but all budgets were spent on the same 2.5% of the servers. A share of all calls bounds nothing for one destination. Nearly all of those calls belonged to lookups that had their quorum already.

**The third-highest threshold.** A lookup ends with 18 replies, so the third-highest among them is the fifth of the set. Replies after the end now count too. The highest would let one faulty server stop a reader, so it counts only when the quorum is slow.

**A limit that falls to the load.** `min(limit, load) - step` lost a whole slot for each reply through rounding, and collapsed to 1.

**First-in, first-out against last-in, first-out.** A burst of 20,000 must be served within its timeout, and a sustained excess must be refused within a second. Last-in, first-out does both until the load ends, and then spends 10 s on the backlog. The queue is first-in, first-out, and tells the two apart by whether it keeps growing.

## The cost of a failing lookup

Requests of all peers for an absent key, on 60 simulated servers (`TestFailingLookupCostsAFewCalmOnes`). A relayed attempt counts twice, and retransmissions are not counted.

| Reader | Calm | Coordinators down: first budgets; now | And 5 replicas of each keyspace down: now |
|---|---|---|---|
| old, serve-both | 20 | 60; 37 | 57 |
| new, serve-both | 22 | 87; 60 | 81 |
| old, stepped back | 85 | 462; 249 | 276 |
| new, stepped back | 40 | 79; 57 | 88 |

These figures counted a relayed attempt three times, and included the reader's other relayed calls. [Bug 26](bug-26-seed-dependent-tests.md) has the corrected counts.

The walk beyond the replicas cost 25 requests and cannot help when most replicas have replied. Each bridge without a quorum was replaced at once, so a round had five bridges instead of three.

## Refusals and failures without an overload

A review probed the policy where nothing is overloaded. Each row has a test in `lab/simulation` that fails without its fix.

| Case | Before | Fix |
|---|---|---|
| 20 lookups/s over a link with 0 to 150 ms of jitter each way, 150 idle servers | about 75% refused, for good | A reply is late only beyond the excess that remains at the minimum limit while servers name no threshold. None is refused after about 7 s. |
| The same with 160 ms more round trip | 80% refused for 20 s, until each server's baseline had risen | The same; about 5 s |
| 60 s of lookups on the small side of a split | a debt of 8,000 in the peer's budget, which an idle peer repays in an hour | The debt is at most 20. |
| One of 20 servers names the highest threshold | the reader refuses its own lookups | A server counts once in a lookup, and a forecast needs two servers. |
| Full queues for 100 ms after a lookup's first read | `UNAVAILABLE` after 10 s | An answered retry pays for two more, and walks have a budget of their own. |
| v1 refuses an old reader while no bridge is being asked | the bridges are never asked again | A pause schedules its end. |
| No keyspace is complete, and a lookup outlasts the clock tolerance | its answers lapse faster than the budgets let it ask again; `test/faulty` hung on a loaded machine | Replacing a lapsed answer is a first attempt. |

Of 32 stalls of 0.1 to 4 s, busy or silent, 12 failed a lookup of 10 s. With answered retries paying for more, 7 did, and 4 with the budget for walks. Those four had stalls of 2 or 4 s from before the first read. A bound on the debt of one shared budget left 3, but allows a walk every 4 s during a fault.

The burst of retries first cost 3 to 11% of the answers in `simulated-overload.json`. It is now skipped once a server has named a threshold, and 12 seeds give 42,240 answers against 42,819 without it; single seeds differ by -9 to +5%.

With 2% and 10% of all packets lost, 5,023 of 5,023 lookups were definite.

## The unchanged scenarios on 40 machines

One run each, at `64d3a27`. Ranges cover intervals of 10 s. Stored and absent content had the same share in every interval of the first run.

| Scenario | Offered/s | Definite/s | Answered, p50; p99 | From 5 s after the load |
|---|---|---|---|---|
| `lookup-overload.json` | 6,000 | 2,580–2,950, mean 2,750 | 260–380 ms; 1.9–3.5 s | no failure |
| `lookup-overload-clients.json` | 6,000 | 1,179 in the first 10 s, then 1,920–2,120 | p99 7–13 s at both rates | no failure |
| the same | 20,800 | about 1,100, then 1,740–1,920 | | 18 of about 4,050 in the next 5 s |

Slow ramps at `019e529` put the capacity at about 2,800/s from servers and 2,140/s from clients. Servers refused 0.07 to 0.3% at 1,560 to 1,850/s, and clients 2 to 4% at 1,240 to 1,560/s. The likely cause is that the slowest machines saturate well before the mean one; I did not split the refusals by machine.

The p99 was the open problem, which [queue-delay.md](queue-delay.md) takes up. A client with one lookup in flight had no limit to lower, so only the servers' thresholds acted, and those rise after the queues have formed.

## Bursts in one program

The program shared 8 cores with its 40 servers. 12,000 concurrent `Find` calls were all definite in 4.7 s; on a second, contended machine 259 failed. Of 20,000, 143 and 10,570 failed on the same two machines, which had no idle CPU. An earlier version of the queue took a burst for a sustained excess and failed 80% of 20,000 on 32 cores; that size was not run again on 32 cores.

A gateway under sustained overload had the goodput of `b332a17` on one machine, and about 1,000 against 2,500/s on a contended one. That difference is not diagnosed.
