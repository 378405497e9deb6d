# One scenario on many machines

Problem: the engine decides everything in one place, and 1,000 machines must not depend on a control connection, least of all through a split.

| Option | Verdict |
|---|---|
| One engine that calls workers on every machine | Rejected. 40,000 lookups a second and every result would pass through one process, and a real partition would cut the calls too. |
| Compile the scenario into a schedule per machine | Rejected. It is a second engine. |
| The same engine on every machine, in planned time | Chosen. An operation on a node ends at once in planned time, and only its own machine carries it out. Load draws from a second random source. |

Planned time fits the checker's ordering rule for free: a start, a stop or a fault is recorded before it takes effect. The risk is a decision that depends on a real result, so each history ends with a hash of all operations. No run has diverged. A history is about 48 kB a machine for 13 minutes, because background records are only counted.

## Runs of scale-production.json

| Commit | Machines | Result |
|---|---|---|
| 5fb8a29 | 20 | No wrong answer in 13,626 lookups. From the first upgrades on, no bulk announce was confirmed and `NOT_FOUND` never returned. Memory grew from 14 to 55 GB in all, and 4 machines ran out. This was before reconciliation by fingerprints, the send window and the bound on downloads. |
| 4bb3274 | 10 | No wrong answer. Memory stayed under 52 MB a process on average. `NOT_FOUND` was lost with the split and did not return. |
| 4bb3274 | 100 | The same, but it was lost from the first wave of upgrades on. The machines stayed saturated and sent about 100 MB/s for 8 minutes after bulk writes had nearly stopped, which is several times the stores. |

The checker printed `PASS` for the second run, because its hold never ended and so everything was inside a fault. That now misses a target. `catch-up-at-size.md` continues with the cause.

## 1,000 machines

[scale-runs.md](scale-runs.md) has the figures of the run at 98568dc: no violation, and a collapse. What I knew beforehand was that 100 machines carried the same load per server without a failed lookup until the split.

- **What differed.** Every machine talks to all others: a provider's batch goes to every region, and 20 peers share a machine. The tunnel process had 234 MB on one machine, against 8 MB among 60. About 190 machines had missing, full or silent links 90 s into the load. Of the sampled failures then, most said that only 16 to 18 of 20 replicas had replied.
- **What is ours.** Once the upgrades began, machines were saturated and stayed so. Servers in v1 fell from 1,795 to 1,606, partly by the power loss, and coordinators declared 88 suspected splits. In the last minutes readers got no reply from any replica. The coordinators' machine was 80% idle when I looked, at 3.5 minutes. I took no profile, so I do not know what the 600 MB/s were. Preloads, backlog retries, walks after timeouts and retransmissions are the candidates.
- **The step back** came on schedule while the network was in prefer-new, so it went to serve-both.
- **A wrong decision.** I skipped a trial on 300 machines to save time and budget. It would have shown the links' behaviour for a tenth of the cost.
- **Fetch every history.** With 11 of 101 missing, the checker reports records of the missing providers as never announced: 3,080 false violations in one trial, beside its note that histories are missing.

Next: reproduce with 5% of the links cut at random on 100 machines, and count bytes by request type. Nothing bounds a peer's total rate of walks and retries, which the next run shows too.

## 20,000 servers

At 0.1 of `scale-wide.json` on 96 cores, before the retransmission backoff, 8,000 lookups/s saturated the machines and the traffic rose from 21 to 239 MB/s. At full size on 984 cores with the backoff, it rose from 370 to 2,340 MB/s under three times the load, and was still 1,400 MB/s 10 to 20 s later at a tenth of the load. The runs are too different to credit the backoff with anything, and it has not removed the feedback. I had estimated 1,600 cores for p99 within twice its calm value, and could afford 992.
