# Copies under bulk writes

Problem: in `scale-overload.json`, copies that were due stayed open for minutes, and repair and catch-up carried 2.4 times the bytes of the announces ([100 machines](hundred-machines.md)).

## Method

The scenario at `--scale 0.03`: 54 servers and 546 clients on three 8-core machines, each process pinned to one core in turn, so some cores have several servers. Its split and power loss took 30% and 5% of the peers instead of machines, and its warm-up a minute. Temporary code logged each request and session with its bytes and waits. Each row is one run, and includes unrelated changes of that hour.

| Code | Catch-ups over 2 s that finished | Their p50; p90 | Open at the end | Sum of all their time | Repair and catch-up over announce bytes | Ids `STORED` | Definite outside faults |
|---|---|---|---|---|---|---|---|
| `dcd2ccf`: short ids, repair yields | 53 | 67; 341 s | 40 | 26,700 s | 0.83 | 1.06 million | 99.76% |
| about `54cc116`: four sessions at once | 66 | 58; 314 s | 35 | 23,000 s | 1.12 | 0.72 million | 99.82% |
| about `c74c7c5`: ids apart from expiries, laggards skipped | 108 | 47; 311 s | 7 | 15,600 s | histories fetched too early | | |
| `0625f35`: points; shared workers while reads are slow | 99 | 37; 347 s | 10 | 17,500 s | 0.81 | 1.46 million | 99.83% |
| `f877862`: plans in batches | **124** | **22; 193 s** | **1** | **11,000 s** | 0.85 | 1.70 million | **99.995%** |

## What the logs showed

| Finding | Change |
|---|---|
| Replicas differ by a tenth everywhere, so bisection ended in lists of the whole store, at 12 B a record. | The server names its records by 16 bits. There is no run of this size before that change. |
| A copy made about 2.5 rounds a second, each mostly in a source's queues, and paused for writes that never end. Comparing and pulling took about a tenth of the servers' CPU. | Four rounds at once, with locks on the ranges that they pull, and no pause under bulk writes. One joiner took 15 s instead of over 145 s. After the split it gained little, and cost writes: the cores were full. |
| A short id hashed the expiry. Replicas get a renewal at different times, so its records looked missing on both sides, and one between two rounds forced a full list. | A list has each expiry, and a checksum without them: 3.7 B a record instead of 2. Listed records fell from 90 to 17 million. |
| A spread pushed a slow server all that it lacked, though nearly all of that had its quorum. | It skips a replica whose count is 2% lower, unless no other is left. With the previous change, pushed records fell from 8.5 to 3.8 million. |
| Leaves were scanned again between the passes of copiers: 11% of the CPU. | Items stay cached for 1 to 2 minutes instead of 20 to 40 s: 4%. |
| Sources that did not cover the gap were copied again every 6 s while the others were still running. | A repeat waits until the copies have run twice as long. Not measured alone. |
| With shared workers, the serial plans of one catch-up took 270 of its 310 s. | Up to four plans in one piece of work, made only once the session has its turn. |

I guessed wrongly that unfinished writes caused those scans. A write becomes visible only just before it returns.

## What remains

The slowest tenth are servers that are short of CPU and have missed up to half of the writes. A copy pulls all that its sources have, not only the writes of its gap, and compares its 600,000 records with each of 19 sources.

Not built: a source that shows only what has arrived since the gap began. By calculation that saves a returning server nine tenths. It needs an arrival log, a rule for renewals, which touch old entries, and a new safety argument.

## Mixed releases

A development network had 11 servers of `4ce4dba` and 8 of `dcd2ccf`, and later of `0625f35`. Servers of each release joined empty, and returned after missing 500 of 6,000 records. All ended with every record in both keyspaces, and no log had a warning.
