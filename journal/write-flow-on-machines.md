# Write flow control on real machines

Problem: the [first design](write-back-pressure.md) was tuned in the simulator. On 100 machines it sent 7.7 million `Reserve` for 1.9 million `Store` requests, and 1.4 of 6 million ids ended. Calm announces took up to three times as long as at `b332a17`.

Machines have one core, which their tunnels also use. Each row is one run, and none was dropped.

## Overloaded servers

`write-overload-machines.json` on 11 machines offers 33,000 ids/s, of which they store 2,200 to 2,800. One copy of everything is 886 MB.

| Version | Lookups right | Ids stored | `Store` MB; requests | `Reserve`; probes | Wire over messages |
|---|---|---|---|---|---|
| `4ce4dba`: a `Reserve` for each request, and pauses | 100% | 2,000 of 200,000 had ended | 508; 67,761 | 526,148 | |
| `3c1d36b`: one for each transfer, pressure on replies, 30 kB to a contended server | 100% | all, in 150 s | 887; 39,852 | 56,800; 25,664 | 1.24 |
| admission before the window, first window 256 KiB, and the transport's fix | 99.92% | all, in 130 s | 887; 38,613 | 62,183; 35,620 | 1.09 |
| `0da0f0d`, with the smaller windows below and shared background workers; seed 1 | 100% | all, in 100 s | 888; 38,613 | 65,839; 34,551 | 1.09 |
| the same, seed 2 | 100% | all, in 130 s | 881; 38,358 | 64,657; 34,727 | 1.10 |

In the last two rows, 337 and 596 `Store` requests were refused or timed out, against 10 before; I did not trace that. The five failures of the third row came in the first 20 s. 100 first windows are 2.3 s of these machines' work, so late replies to a `Reserve` now shrink the window before anything is sent.

The simulated `write-overload.json` failed for another reason, with 99.85% at `3c1d36b` and 99.70% with admission before the window. A server between two writes took the delay that its neighbours on the core caused for an overload of reads, and refused some. Treating the 10 s after a `Reserve` as a time of writes gave 100% with two seeds, by itself.

A network with half of its peers at `4ce4dba`, on two saturated cores, stored all 20,500 ids with no request refused and no lookup failed.

### Bytes that the counters did not show

Only 5 of 39,852 requests failed, but the sockets sent 1.24 times the messages' bytes. With jitter, the poll of a flight overtakes fragments, and the server names them as missing. Its next response, that all have arrived, could overtake that one too. Locally, with 1 ms of jitter:

| Transport | Wire over messages |
|---|---|
| before | 1.236 |
| an overtaken retry is ignored | 1.122 |
| **and the wait for fragments allows four deviations** | 1.089 |
| before, without jitter: headers and polls | 1.080 |

## Calm announces

`announce-small.json` on one machine of 8 cores, in seconds:

| Version | 100 ids | 1,000 | 20,000 |
|---|---|---|---|
| `b332a17` | 0.38, 0.35 | 1.04, 1.00 | 4.8, 4.7 |
| `4ce4dba` | 0.83, 0.91 | 1.30, 1.38 | 7.3, 10.4 |
| `3c1d36b`: short transfers need no `Reserve` | 0.40, 0.35 | 1.31, 1.32 | 5.3, 6.5 |
| admission before the window, requests of 30 kB, a late sample takes half its size | 0.39 | 0.80 | 6.8 |
| the same with a quarter; an eighth | 0.37; 0.36, 0.39 | 1.12; 0.80, 0.77 | 5.4; 5.8, 5.9 |
| requests of 56 kB, with a half; an eighth | 0.37; 0.41 | 1.25; 0.94 | 5.1; 5.6 |
| an eighth and a target of 100 ms, with 30; 56 kB | 0.39; 0.37 | 0.79; 0.82 | 5.2; 5.0 |

All servers are now asked at once, outside the window, and the nearest double it before the farthest have answered. That also removed the exemption for bursts and the refund of unused room.

The last row shows that 8 cores are the limit, and its lookups had 6 times their calm p99. An id takes about 18% more CPU time than at `b332a17`, and a profile puts most of that in the [128-bit weights](batch-verification.md). Signed digits and mixed additions would return about 5% by calculation; I did not write curve arithmetic for that.

On 32 idle cores, alternating:

| Ids | `b332a17` | `af0bf47` |
|---|---|---|
| 100 | 0.37, 0.37, 0.40 | 0.39, 0.37, 0.39 |
| 1,000 | 0.92, 0.84, 0.84 | 0.78, 0.80, 1.41 |
| 60,000 | 7.9, 7.8, 8.0 | 7.9, 8.3, 8.6 |
| lookup p99 meanwhile, over calm | 1.71, 1.35, 1.61 | 1.01, 1.05, 1.37 |

The final rule for the window was timed only on a contended machine: 5.2, 11.5 and 11.3 s at `270d40b`, against 8.5, 8.6 and 14.4 s. Its lookups had 1.8 to 2.7 times their calm p99 there, against 1.0 to 1.3.

## Slow links

In the simulator, with 18 machines and 72,000 ids. The p99 of absent lookups is 167 ms when calm.

| Version | First 6 s | Next 12 s | MB/s |
|---|---|---|---|
| `3c1d36b` | 332 | 283 | 18.0 |
| **each transfer begins at a random cell** | 245 | 256 | 17.9 |
| and paced requests | 244 | 281 | 18.0 |
| **unpaced, a late sample takes half its size instead of an eighth** | 257 | 225 | 16.6 |
| the same, paced | 227 | 219 | 17.3 |
| admission before the window, unpaced; paced | 207; 240 | 222; 218 | 16.8; 17.1 |

The earlier entry guessed that the slow start came from the growth of the stores. It came from their order: all providers filled a server's lowest keys first, which were then far denser than the mean from which readers take their prefix. Pacing gained nothing consistent, and was dropped.

That version met the target in the simulator, and missed it by far on 30 real machines with links of 20 Mbit/s. The slow lookups came from about five machines whose core was nearly full while their link was mostly idle. Most probes go elsewhere, so the window hardly saw them. With 400,000 ids, over the first minute:

| Version | p99, found / absent | MB/s | Calm p99 |
|---|---|---|---|
| `af0bf47` | 499 / 749 | 19 | 109 / 200 |
| window from 16 kB, decrease of 8 kB | 372 / 489 | 12 | 101 / 192 |
| a pause for each server, which grows with its late samples | 381 / 561 | 21 | 93 / 186 |
| the same with twice the gain; with requests from 16 kB; with smaller windows | 439 / 598; 483 / 617; 401 / 625 | 17; 21; 18 | 95–102 / 188–190 |
| no pauses, window from 8 kB, decrease of 16 kB | 262 / 423 | 11 | 100 / 190 |
| on `c7c8445`: the decrease follows the square of the delay | 531 / 550 | 14 | 161 / 238 |
| and baselines of 2 minutes | 749 / 848 | 13 | 160 / 243 |
| **baselines of 20 s, signing yields, jitter is subtracted and expires** | 173 / 298 | 13 | 161 / 238 |
| the same without large requests to contended servers | 179 / 327 | 13 | 160 / 238 |

- The pauses worked, but only after 40 to 60 s, since each provider samples a server every few seconds. A lone provider would also have crawled on a server with jitter. They were dropped.
- Until signing yielded, the first 15 s decided the p99: a lookup waited for a time slice of each of 8 signing goroutines, at each step. Alone, on one local core, the yield took a provider's own lookups in the first 2 s from 30% definite to 100%.
- A provider that took others' queues for jitter sent 7 times as much as the rest, because the allowance divided its delays. Some still send 4 times as much.
- A window of 8 kB failed the tests of jitter and of a longer route. So delays under 50 ms stop at 32 KiB, and a delay that stays constant for two round trips raises the baselines.
- The calm p99 rose with the lookup limiter of `c7c8445` or a commit near it, which flatters the ratio in the last rows.

With the scenario's 1.5 million ids:

| Run | p99, found / absent | Calm p99 | MB/s |
|---|---|---|---|
| `270d40b`, the 6 minutes before the joins | 181 / 317 | 160 / 238 | 10 |
| the same run, the 5 minutes after them | 237 / 579 | | 17 |
| `0da0f0d`, whose limiter no longer delays calm lookups; 2 minutes | 167 / 317 | 98 / 191 | 12 |

So the factor is 1.7, and the target of 1.5 is missed. The price is already high: no call failed, but only 594,000 ids had ended after 11 minutes, with two thirds of the bytes sent. I did not slow providers further, and did not run machines with more cores.

Still open:

- After the joins, catch-up and repair moved 3.2 GB beside 4.6 GB of announces. They do not use the provider's window.
- `Store` replies took 164 MB, probably because each reply to a long attempt repeats the view that has superseded it.

## 10,000 small providers

`small-providers.json --stages small_announce --processes 16 --dir /dev/shm` at `d078bc0`, on 32 idle cores and 55 GB:

| Wave | 1 | 2 | 5 | 8 | 11 | 14 | 17 | 19 |
|---|---|---|---|---|---|---|---|---|
| Seconds | 26.4 | 28.9 | 31.0 | 26.0 | 30.7 | 33.0 | 28.9 | 30.0 |
| CPU an id, ms | 12.8 | 13.7 | 14.3 | 13.4 | 14.9 | 16.8 | 15.3 | 16.3 |

No id was unconfirmed, and each sampled one had 40 copies. A time limit of 885 s ended the run in its last wave. In a run at a tenth of the size, the added CPU time was the collector (9% of the first waves' time) and seeks in tables instead of the memtable (5%).

A second run, at `0da0f0d` on 14 contended cores, was stopped after two waves, which took 10.9 ms an id. The renewal stage was not run.

## One window for lookups, upkeep and writes?

The throttle and `flow.Limiter` already queue in the same `flow.Window`. What differs is the rule for the limit, and I kept the three apart:

| | Unit | Reacts from | The excess |
|---|---|---|---|
| throttle | bytes | 10 ms | waits |
| `flow.Limiter` | lookups | 100 ms, or a threshold | is refused |
| `flow.Pacer` | time between queries | 100 ms, or a threshold | waits, newest first |

Writes must yield at a delay that lookups ignore, so one limit cannot serve both. The pacer also runs on peers that make no lookup, where the limiter has no samples. Both can now hold less than one request in flight, but a shared type would only wrap that timer. I did not build a merged one.

A second full run of `small-providers.json`, at `956f8f5`, also reached its time limit of 892 s after 19 of 20 waves. They took 25 to 44 s, the last 28 s, and no id was unconfirmed. It needs a run without that limit.
