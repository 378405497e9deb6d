# The bytes of a restart and a short split

Problem: a rolling restart moved 0.2% of the records but cost 6% of their bytes, against a target of 1% ([late copies](late-copies.md)).

## Small stores

`TestBytesMoved` with 50 servers of 33,000 entries, seed 1. That is a twentieth of a production store in one keyspace, so 1% is 47 kB a restart, or about ten exchanges with each neighbour. Figures are the excess over a control run, one run each.

| Code | Split | Rolling restart | Churn |
|---|---|---|---|
| `dcd2ccf`, and a spread ends when its server returns | 1.04% | 4.2% | 1.24 |
| Views as deltas; one source bisects first; successors last in a spread; every handoff waits a minute | 0.57% | 2.3% | |
| `c74c7c5`: a stop compares with 11 replicas; only a stand-in's handoff waits; lists with expiries | 0.97% | 2.3% | 1.25 |
| `25396a0`: no handoff waits; one probe tests a cached view | 0.90% | 2.1% | |
| the same with seeds 2, 3 and 4 | 0.81%, 0.85%, **1.30%** | 2.0%, 2.1%, 3.2% | |
| `0625f35` | 0.74% | 2.1% | 1.24 |
| the same with 132,000 entries | 0.26% | 1.10% | |
| `f877862` | 0.61% | 2.1% | 1.25 |
| the same with 132,000 entries | 0.05% | 1.51% | |

Whole views were half of a restart. Delaying handoffs failed: it saved 0.4 MB of probes, and cost more in comparisons of the records that stayed.

## A production write rate

The restart of `recovery-split.json`, simulated in v1 with 300,000 records and 21 new ids a second, sent 26.3 MB. 18 MB were records, nearly all of which the receiver had. A stand-in's few records cannot be listed against thousands, so each spread, handoff and copy sent them all. Comparing them by position, at about 30 B each, left 12.0 MB.

## Three rare bulk transfers

Each of the first two appeared in one run, and cost 3% and 9% of the stored bytes.

| Cause | Fix |
|---|---|
| Probably a restarted member stayed dead in one routing table, so repair went by the table. I inferred that from the pushes, and have no test of it. | Dead members are probed again after 30 s. |
| A repair round listed its neighbours under one view and named the next, so displaced successors accepted whole ranges. | Each session takes its keys from the current view. |
| In that run, pulls from nearly empty sources went on page after page once those had grown. | A page more than the digest promised means a new digest. |

## After the fixes of losses

At `fabf2df`, with seed 1 and 33,000 entries, a rolling restart moved 0.00% of the records and sent 3.59% of their bytes. One run of each side, by message:

| Excess over the control | Share of the stored bytes |
|---|---|
| whole views as credentials of handoffs | 1.22% |
| the rest of the handoffs' requests | 0.53% |
| requests of copies, of which credentials are 0.17% | 0.45% |
| requests of repairs | 0.24% |
| replies, of which records are 0.01% | 1.15% |

Credentials are about what the figure has grown by. By the code, a server used to compare with any contact of its routing table. Since [bug 55](bug-55-unlisted-copies.md) it requires membership, so one that has just left sends its last view, about 1,400 B, with each request of a session. A delta would save most of that, but would leave over 2%.

## What remains

- About 65 kB a restart does not depend on the store: first requests of the copy, the spread and the stop, and the probes of handoffs.
- A stand-in that regains retained keys hides their records only in memory. If it restarts before its next handoff, sessions probably compare them; the timing of those lists fits. A fix needs durable state.
- With 132,000 entries the last run moved 0.30% of the records, and the one before 0.09%. That is not traced.
- Not built: a successor skips the spread of the removal that promoted it. That would save about 0.3%, but it can be one of 3 holders while a crashed replica is still listed.
