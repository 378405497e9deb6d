# One budget for background work

## The problem

Copies, bulk writes, repair and handoff each had a pacing rule, and none followed what reads suffer. Copies did not yield to bulk writes, and urgent ones to nothing. With one process per peer and 25 to a core, a wave of upgrades, downgrades and crashes left `9970e67` at 26% definite lookups from 30 to 90 s after its end. [`scale.json`](scale-collapse.md) also showed spreads and handoff probes that fed a saturation.

## Method

`saturated-waves.json` on 3 cores of an otherwise busy machine, with tmpfs, and with half of the crashed servers returning **wiped**. Temporary code logged each server's share, busy time and queues. Each row is one run, and includes the other changes of that hour. The last two columns are the lookups from 30 s after the faults.

| Change | Busy time; tasks at once | Stored | Absent |
|---|---|---|---|
| `9970e67` | | 41% | 9% |
| Pauses between the requests of each session, from a delay of 20 ms | 0.6; 4 | 73% | 27% |
| … after streamed copies and intents had landed | 0.9; 12 | 53% | 2% |
| One queue for a server's own steps, from 5 ms | 0.25; 0.33 | 96% | 12% |
| … with the new limiter and the key filter's proof | 0.2; 0.3 | 100% | 50% |
| Sessions that have begun go first; filters are compared by sketch | 0.25; 0.33 | 99.4% | 42% |
| 8 times the share where lookups wait | 0.3; 0.5 | 100% | 59% |

## What failed

- **Pauses alone.** A server has up to 100 sessions. Each paused for at most 4 s, and first requests not at all, so its share was 0.2 and its busy time 0.9.
- **A tolerable delay of 20 ms.** The kernel prefers a thread that wakes up. With 7 busy processes a core, the median server's reads waited only 13 ms, while a tenth waited far longer and decided the quorums.
- **A plain queue.** 50 sessions took turns, so each needed a minute, and all found the same differences. The records' scans, of which one at a time joined the queue, got one turn in 60.
- **Equal shares.** 44 copies in v2, which no lookup needed yet, took the time of 11 in v1.
- **Waits of nanoseconds.** They repaid no debt after rounding, so the simulator repeated them for minutes.

Not built: a queue or refusals at the source, whose callers would time out and start over; and a controller with memory, which would give servers on one core different shares. Threads of low priority were [rejected before](lanes.md).

## What remains

With wiped servers the scenario still fails. They took over 60 s for 33,000 records, although their queue of steps was empty: their sessions waited for the download window. Pages that a timeout has cut to an eighth are the suspect, unconfirmed. The wave had also restarted over half of some replica sets, so their key filters proved nothing, and each failing lookup sent about 80 requests.

The committed scenario is easier: its crashed servers keep their disks. It passed one trial, and then [1 run of 3](bug-312-slow-verification-after-saturated-waves.md).

## Spreads

A round whose member renews after all was needless. Each such round now raises the silence after which the next starts, and that falls again with time. A crashed member still gets its round before its removal, and an omitted request can only cause a hold. In `TestLateRenewalsCauseFewSpreadsAndACrashStillCausesOne`, 10 of 35 late servers cause a round, against 32. Requests that fail back off.

| Not built | Why |
|---|---|
| Probe a late member first | It delays every real crash by a round trip or a timeout, and saturation makes the probe late too. |
| A fixed rate of rounds | Real crashes would compete with false alarms. |
| Refuse while reads are late | The spread then follows only 20 s after a crash, when holds are likeliest. |

## Handoff probes

`scale.json` at 0.09 made 30,496 handoff calls in the simulator.

| Change | Calls |
|---|---|
| A probe stays valid while its server remains a replica, and those that lagged are asked first | 23,160 |
| … with the credential in a first request to another region, and the intent round; real sockets | 7,658 |

**Wrong guess:** that growth alone caused the probes. Nearly half were for v1 keys of other regions, and began with the first writes. Providers with outdated views probably left records there, which an intent now prevents.

A flag in the renewal was rejected. At production churn about 40% of the servers have a late copy pending, so only an answer for each key helps.

A second join among 20 servers caused 353 probes after 400 for the first, and now causes under a third of those (`TestLaterHandoffProbesOnlyTheNewReplica`).
