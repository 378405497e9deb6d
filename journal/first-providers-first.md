# First providers first

## The problem

In `peak-faults.json`, every lookup asked all 20 replicas, or was refused whole. So an overload failed as many lookups of stored content as of absent content, although the first need 1 read for a provider and 11 to settle it. Three things made that worse.

- **A refusal costs as much as an answer,** at both ends. Only a request that is never sent saves anything.
- **Most servers reported no overload.** One with under 200 reads a second beside writes refused nothing, and a threshold needed 3 reads in 200 ms. At full size a server has 15 to 230 reads a second.
- **An overloaded reader stopped its previews,** so its own limiter refused 900,000 lookups without a packet.

`simulated-peak.json` reproduces it at a twentieth of the size.

## The design

[The manual](../docs/overload.md#first-providers-go-first) has the rules.

| Question | Choice | Rejected |
|---|---|---|
| Who sheds a list or a proof | The reader, by the thresholds in its first replies | The servers: 19 refusals cost as much as the proof |
| The threshold | Proportional to the delay | The earlier integral one. Most of a server's reads belong to lookups that other servers have admitted, so a slow machine would drive it to the maximum. It also needed many samples. |
| The wire | Bands of the existing byte, whose lowest bit marks a lasting overload | A new flag, which `6739bd8b` could not decode. Its readers draw priorities from all bands, and are refused earlier than new ones. |
| Reads for a partial `FOUND` | A majority, which settles its claims as for a complete one | 1 read would return a record that its replica's withdrawal has missed. F+1 is below. |
| Queues at servers | Unchanged | First reads ahead of others: the wait is for a core, before the server sees any request. |

A partial `FOUND` can still have a record whose withdrawal is unconfirmed and missing on 11 replicas. A complete result would have seen it on one of the others.

## Results

`simulated-peak.json`, seed 1, one run each, on the same base commit. The capacity is about 600 lookups/s. All rows precede the last two steps below.

| | Stored found at 1,000/s; with 5% of the machines down | Absent definite then | Found a second at 3,000/s, seconds 5 to 15 |
|---|---|---|---|
| before | 32%; 41% | 25%; 35% | 237 |
| **after** | 99.8%; 99.9% | 33%; 25% | 727 |
| … if v2 is still read first | 98.9%; 99.6% | 16%; 22% | 630 |
| … with F+1 reads to settle | 99.2%; 99.4% | 40%; 34% | 1,061 |

F+1 was not kept: it returns a record whose withdrawal is missing on 6 replicas, which a majority hides.

`simulated-scale.json`, a twentieth of `scale.json` with too little CPU time, answered 40% before, and 7% in its worst 10 s. It now answers 78%, at least 66% in every 10 s, and finds all stored content.

Real processes: 40 servers and 160 clients on 4 cores of a busy machine, with no stolen time, in three alternating runs. They got 1,000 lookups/s, and then 3,500/s for 20 s. In the last 10 s:

| | Stored found, % | Definite a second | Median to the first provider, s |
|---|---|---|---|
| before | 42, 37, 46 | 1,470, 1,280, 1,619 | 0.2, 2.7, 14 |
| after | 99.0, 98.8, 99.1 | 1,958, 1,916, 1,881 | 4.4, 3.9, 5.8 |

At 1,000/s both answered everything in two runs. In the third, on a slower machine, they answered 65% and 98%. The times include the lab's own delay in starting calls.

**Full size,** one run at `efcd41c4`, which has the first step below and other changes. Stored content was found in 99.97% of the lookups at 20,000/s, in 99.8% with 5% of the machines down, and 22,900 times a second at 60,000/s. Absent content was definite in 86.5%, 64% and 2%. Most of those failures were proofs that were shed at once, while only a fifth of the lists were. The later steps address that, and have not run at that size.

## Steps that repaired the first version

| Symptom | Change |
|---|---|
| Bulk writes delay reads by hundreds of ms, although shedding those frees little | A server scales its delay by the share of reads in its work, down to a third. This was predicted from earlier runs, not measured alone. |
| Real processes just below the capacity lost up to 29% of their proofs in 5 s, and none before. | No effect below 140 ms until the overload has lasted, and a proof waits for 2.5 s. The same run then lost none. |
| Those waiting proofs started at every dip, and stored content fell to 96 to 99% | After one shed proof, a peer sheds the next without a wait for 5 s. The limiter of first stages tolerates 300 ms instead of 200. |
| The slowest replies come last, so three of them confirmed an overload | Most recent thresholds must agree. |
| In `scale-overload.json` at `efcd41c4`, 0.4% of the lookups were shed beside catch-up on machines with idle cores. Those that were sampled ended within a second. | The wait of 2.5 s above, which now only a majority of at least 6 thresholds skips. Not run at that size. |
| Few lookups meet the slowest machines, so few lists were shed | A peer goes on shedding lists for 5 s. With 15% slow machines near the capacity, absent content rose from 76 and 35% to 88 and 52% in two windows. |

## What failed

- **Settling only once the list is shed.** All waiting lookups then sent 10 reads at one instant, and goodput fell to 5 a second for 5 s.
- **Refusing first reads without a packet,** by the median threshold of the last 3 s. It cost up to 10% of the stored content in a mild overload, and gained nothing in a severe one.
- **Previews without their own limiter.** The queues reached the 750 ms at which requests are dropped.
- **Against the collapse of [bug 419](bug-419-overload-by-occasional-clients.md):** no previews, refusals by a request's own delay, a scale of 220 ms, slower hedges, a reader's late timers as a sign of overload, and no retransmission after such a sign. None changed much. Ending old unserved lookups at a timeout, and counting no late reply as room, together raised the definite absent lookups 5 to 10 s after it from 93 to 98.7%. That is three more special cases, and still misses the target.

## What is left

- **A server that drops all its reads names no threshold.** With 15% of the machines at 70% speed, proofs begin, lack 3 replicas and fail after 30 requests. When another machine then failed and returned, stored content fell to 48% for 5 s, against 11% before. Timeouts among saturated servers should count as samples; that is not tried.
- **An ordinary lookup still takes 20 reads.** A complete list and a proof both need 18 answers, and 18 reads with hedges [lost goodput](queue-delay.md#each-change-alone). Only the read of v2 is saved, among saturated servers.
- **The onset of a severe overload** finds 20 to 35% of the stored content for 10 s, half of the later share.
