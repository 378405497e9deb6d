# A limiter that refuses only a lasting excess

## The problem

With one process per peer, wide-area delays, bursts of lookups and cores about 85% busy, a quarter of all lookups failed, 91% of them by the reader's own limiter. `lookup-bursts.json` reproduces it in the simulator: 24.6% of the lookups in its bursts' window fail, 88% of them locally, at a mean load of 55% of the capacity.

The limiter had six ways into an overload, with waits of 100, 200 and 500 ms, and three exemptions. Each had been added for one finding (bugs [88](bug-88-split-refused-reachable-records.md), [133](bug-133-longer-path.md), [275](bug-275-unstable-path-taken-for-overload.md) and [281](bug-281-simulated-record-stays-unavailable.md)). All of them tried to tell an overload from a burst within a fraction of a second, and only time can do that. After any congestion, the limit also rose slowly for 3 s, so the limiter's own recovery looked like an overload.

## The design

[The manual](../docs/overload.md#a-peer-admits-its-own-lookups) has the rules.

| Question | Choice | Rejected |
|---|---|---|
| When to refuse | After an excess of 2.5 s, a quarter of the default timeout | Newest first, without any refusal: it starves a pool of workers, and the excess fails only after 9 s. |
| How the limit moves | In proportion to the delay, by Little's law, with no memory | Fixed steps with a slow phase. A start rate instead of a window: it needs no slots, but loses the pacing by replies. |
| What silence means | Nothing; the router already backs off | Congestion, unless four probes explain it |
| Slow lookups of an overloaded peer | They run to their end | A deadline of 550 ms, and serial reads. Both [gained little](queue-delay.md#each-change-alone). |

## Results

Simulated, seed 1, one run each.

| | Before | After |
|---|---|---|
| `lookup-bursts.json`: failed of 7,970 | 1,482 | 0 |
| … p99 to the first provider in the bursts | infinite | 1.5 to 1.8 s |
| `simulated-overload.json`, 900/s: answers/s in each 5 s | 193, 194, 193, 195 | 195, 180, 190, 196 |
| … p99 of those answers | 728, 481, 454, 458 ms | 3,808, 2,297, 481, 374 ms |
| The servers of `lookup-bursts.json` and 4 gateways: answers/s at 274/s; at 371/s | 262; 242 | 274; 264 |

**The cost** is the start of a real overload: for its first 5 to 10 s, answers take up to 4 s instead of 0.7 s.

## What failed on the way

- **A lower target delay for an overloaded peer.** Peers that were not overloaded then took the servers: 4 of 60 got five times the answers of the others, and a gateway's limit fell from 16 to 3.5. The target now depends only on the servers' marks.
- **A slower increase than decrease** had the same effect, because noise then lowers the limit. It remains only below a limit of 2.
- **The backlog alone as the sign of an overload.** Among 1,000 callers, a sixth were served in full at a limit of 1, never became overloaded, and waited up to 5.9 s. Hence the second condition, on the servers' delay. With 100 ms instead of 200 ms there, the bursts lost up to 4 lookups.
- **No wait for the first reply after an idle period.** The same callers then queued 10 to 15 s of work.
- **Pauses of 2.5 s after a refusal** kept the slots of paused lookups, and goodput fell to 74/s for two seconds.

`TestManyLimitersKeepASharedQueueShort` bounds the longest of 20,000 latencies at 600 ms. Over five seeds at three times the capacity, that was 582 to 649 ms before and is 578 to 827 ms now; p99 fell from about 280 to 260 ms.

The longest ones belonged to the 3% of the callers that never became overloaded, because the others had shortened the queue first. They refused nothing, and queued their own operations behind a limit of 1.

| The lowest limit of such a caller | Runs over 600 ms, at 3 and 10 times the capacity |
|---|---|
| 1 | 6 of 16 |
| 2 below a delay of 200 ms | 3 of 24 |
| … and late replies prolong an overload | 3 of 48; the same three |
| 4 below 200 ms | 2 of 48 |
| 4 below 250 ms | 0 of 60, with at most 485 ms. But 1,000 simulated clients at 11 times the capacity fell to 1 answer a second. |
| **… unless a server has refused a priority within 10 s** | the same, since the model's server refuses nothing |

## Crashed servers were preferred

`TestSlowAbsenceProofsDelayNoFirstProvider` first failed for another reason. After a period of late replies, the estimates of all live servers had risen, and those of three crashed ones had not. Every lookup read those first, one after the other, until the first timeout. A server now ranks by the age of its oldest unanswered query too.

## A tenth of the servers crash

`lookup-crash-loaded.json` crashes 8 of 76 servers at 70% of the capacity. Many absent lookups then wait for the removal, 10 s later, and all asked 20 replicas again at that instant, each read with the new view attached. The steps build on each other; seed 1, one run each.

| Step | p99 to the first provider in the 20 s after the crash, ms | Refused |
|---|---|---|
| calm | 142 to 161 | 0 |
| the limiter above | over 2,000 | 1,031 |
| Repeated rounds get their own, lower limit, and no view unless the server has just shown an older one | 1,633 | 0 |
| A waiting lookup reads its nearest replicas | 764 | 0 |
| No second read for filters at the first retry | 988 | 0 |

The last step removed the largest share of the repeated reads, but one run's p99 does not show a gain. The target of twice the calm p99 is missed: [bug 311](bug-311-slow-first-provider-after-a-crash.md).

Reading while waiting also helps bursts: in `lookup-bursts.json` that p99 is now 0.3 to 0.8 s, with servers that are about a quarter faster.

## A slow link

While no server replied, a lookup started a walk every 4 s, whose replies then queued before the pages. Without it, `TestReaderGetsPagesThatOutlastARequestTimeout` receives 92 kB instead of 202 kB.

## Gateways on a starved host

Two runs of `lookup.json` on a starved host gave gateways a p99 of 10 to 32 s at 90 lookups/s. That scenario's timeout is a minute, which exempts a lookup from refusal, so any excess queues in order. Simulated gateways at 90/s and a capacity of about 60/s show the same, in one run each:

| Timeout | Answered | Median to the first provider, after 20 s | p99 |
|---|---|---|---|
| 1 minute | all | 11 s, and growing | 22 s |
| default | 69% | 0.23 s | refused |

This is the caller's choice, so nothing was changed.

## What is left

An independent test on real processes refused none of 74,000 lookups at 70% of the capacity, in 12 runs. But while 30 servers joined at once on 3 cores beside a bulk announce, two readers at 20 lookups/s refused 133 that their timeout would have covered. A reader cannot tell that other work causes the servers' delay.
