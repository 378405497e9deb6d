# CPU time and link queues in the simulator

Problem: on 40 one-core machines, three times the capacity in lookups delivered an eighth of it. The simulator passed every scenario, because CPU time was free there, and a late reply caused no retransmission. Each experiment on overload needed 41 machines for nine minutes.

## Design

| Question | Choice | Rejected |
|---|---|---|
| Lanes and shedding | The production event loop, behind `eventloop.Driver`. The shedding that was added an hour later needed one more input, the socket's queueing delay. | A model of the lanes: it would have shown the model's policy, not the product's. |
| Retransmissions | Timers at the caller, from the transport's own estimators and budget, in every simulation. | The old model, which resent only what was really lost. It cannot have the spurious polls that sustain a collapse. The real transport in virtual time would spend the run on cryptography. |
| CPU time | Fixed costs, so a seed still determines the run. | Measured time. |
| Scheduling | Threads take turns with slices of 10 ms, as goroutines do. Then work waits in sockets, where lanes cannot see it, and timers fire while the reply waits to be read. | One queue per machine. Not built. |

Peers without `machines` skip the event loop, so that other simulations keep their speed and their unlimited workers.

| Cost | Value | Source |
|---|---|---|
| Handshake, each end | 70 µs | `docs/transport.md`: 80–92 µs an answer on first contact, 17–19 µs warm |
| Store access | 25 µs | `docs/storage.md`: 26 µs for a stored key |
| Received records | 200 ns a byte | 17 to 40 µs a copy of about 120 B |
| Callback | 8 µs | a guess |
| Datagram, each end | 25 µs on loopback, 130 µs behind a tunnel | fitted to the two ramps below |

## Against real runs

All rows have the protocol before the overload work, as at `9f8d81c`. Each is one run. The simulated ones omit the background records, and the slow links have a fifth of the ids. Only the peaks were fitted, and the tunnel's queue was chosen after seeing the result without it.

| Run | Real | Simulated |
|---|---|---|
| `smoke.json`, without machines: packets | 113,432 | 114,023; 109,963 with the old model |
| 160 servers on 8 cores: peak; then under overload | 2,600/s; 246/s | 2,620/s; 480/s, falling to 5/s. With 20 µs the peak is 3,050/s. |
| 800 servers on 40 machines, ramp: peak; rate once 2,400/s are offered | 1,900/s; 300/s | at 120 µs, 2,140/s and 1,030/s and falling; at 150 µs, 1,740/s and 90 to 230/s |
| The same, 6,000/s for a minute: definite answers | 235/s | at 120 µs, 220/s, falling to 0; at 130 µs with `queue_length` 1,000, 700 to 1,100/s |
| retransmissions a call | 1.3–1.4 | 0.9–1.2 |
| suspected split | yes | yes |
| failures afterwards, at 800/s | 80 s | all for the remaining 120 s; with the queue, half still fail then |
| Bulk announce on links of 20 Mbit/s: lookup p99 over calm; wire bytes over messages | 3 to 5; 1.3 | 4 to 8; 1.3 |

So the model collapses at the real load and by the real mechanism, but **recovers more slowly than reality**. The probable reason is that a saturated real process batches its system calls and wakeups, and the model's packets cost the same at any load.

Three ways to soften it, tried on 200 servers at the same load per machine, where the plain model falls to 1 of 1,500 lookups/s and never recovers:

| Change | Definite/s | Recovery | Kept |
|---|---|---|---|
| Sockets of 256 packets instead of 4,096 | 3 to 16 | never | no; my first guess, and wrong |
| One queue of 1,000 packets for the machine, as a tunnel has | 210 to 260 | 100 s | yes, as `queue_length` |
| Packets after a thread's first cost 40% | all | no collapse at all | no; it needs a new fit of the peak, and no real figure separates the two costs |

## The overload policy in the model

At `58c866c`, with the same 800 servers and 130 µs:

| | `queue_length` 1,000 | No such queue |
|---|---|---|
| Capacity in a ramp | 2,170/s | not run |
| Definite answers at 6,000/s, in bins of 10 s | 1,910 to 2,300/s | 1,790 to 1,930/s |
| Retransmissions a call | 0.2–0.3 | 0.3 |
| Suspected split | no | no |
| Failures in the first whole bin afterwards, and later | 0.15%, then none | 0.8%, then none |

Only 32 to 36 of the 40 cores are busy meanwhile. The ramp's first failures come at about two thirds of the CPU, probably because the machines' loads are uneven.

`simulated-overload.json` gives 148 of a capacity of 158/s, and recovers. The earlier protocol gives 14/s there, and no definite answer after the load. On the slow links the p99 was mostly 2 times its calm value, with bins of up to 21 times, and one provider's own limiter refused 6 of its lookups; the earlier protocol failed none.

## Seeds

Of the first 2,000 seeds, 486 have an overload. One had a violation, and it was the model's: the event loop's calls to its own peer bypassed the probe, so the checker missed a lease. 38 had an indefinite lookup in their last 6 s. I ran the first 9 again without the overload, and 8 still had one, mostly because the schedule had destroyed too many disks.

The model charges nothing for coverage arithmetic. After the mass expulsion on the earlier protocol, a minute of catch-up took a quarter of an hour to simulate, and one stack sample was in `coverage.Map.Merge`. Real servers pay that too.
