# Lanes: keeping leases and catch-up alive under overload

## Problem

Healthy servers were expelled under load (`overload.md`). A renewal passed through five queues that requests also filled: the socket, the handshake queues, the event loop, the 64 offload workers, and Go's run queue. Refusals came only inside the handlers, after all of them.

## Design

| Queue | Change |
|---|---|
| Socket | Outbound calls have a second socket. It also makes the coordinators' dial-back a real test, since a server's renewals no longer open its NAT for the port that is dialled. |
| Handshakes | Key agreements, proofs and a coordinator's peers have separate queues, with a share per subnet. |
| Event loop | Weighted fair queueing on measured time. With strict priority, a flood of requests of the top class would starve all others. |
| Offload | Workers per lane. Requests wait before the handler, where they can still be dropped; `Offload` promises that its work runs. |
| Go's run queue | Few workers in CPU-bound lanes, and one time slice for all workers of a lane. |

I first planned to let every timer and call inherit the lane of its callback. A grant starts a catch-up, which would then have run at the lease's priority for ever. Priority is therefore explicit (`host.Prioritize`), and only offloaded work inherits, and never priority.

Refusing when the oldest request is late oscillates: at 10 times the capacity, 100 ms admit a second of work. A lane instead multiplies its length by its measured service interval.

## Measurements

`BenchmarkOverload`: a server with one thread is offered 10 times its capacity for 4 s, with 100 other requests a second beside it and a timeout of 1 s. The handler only spends CPU time, so the old commit lacks the limits that its real handlers had. Three alternating runs on an idle 32-core EPYC VM.

| | `0492ee1` | `e392c95` |
|---|---|---|
| Reads: goodput | 25, 20, 22% | 29, 40, 35% |
| Reconciliation beside them, p50 / p99 ms | over half unanswered | 95/806, 35/124, 54/226 |
| Writes: goodput | 10, 11, 20% | 93, 93, 93% |
| Reads beside them, p50 / p99 ms | over half unanswered | 27/47, 25/136, 31/262 |
| Slowest read in the next second | unanswered in 5 of 6 | at most 8 ms |

At `cd2532a`, workers start one at a time and a backlog wakes the runtime's monitor thread. Reads beside writes then took 14/43, 14/44 and 14/44 ms, with a write goodput of 96–97%. Reconciliation beside reads took 28/103, 133/627 and 178 ms/unanswered: the reader is saturated there, so the socket's queue is shared again.

Read goodput is low because 45,000 refusals a second take most of the thread. Not answering would be cheaper, but each caller would then retransmit.

## Failed: yielding after each batch

To leave time for admitted work, commit `42495e5` had the socket's reader yield after every 32 packets. On one thread it then waited a full slice for each busy worker, the kernel's queue grew past every timeout, and no request of any lane was answered after the first second. The benchmark was written only afterwards and found it at once. Now the reader drains the socket and the workers yield (`04ed4a1`).

## Raft behind renewals

At first renewals and Raft shared the control lane. A leader of many thousand servers gets far more of the former, so renewals have their own lane.

## Not done

A socket for each inbound lane, and dropping packets by their kernel timestamp before decrypting them.

## Background workers beside the runner

In `scale-overload.json` on 100 one-core machines, most of 45 sampled failures had one or two replicas that held a lease and answered no read for 10 to 40 s.

Wrong guesses: a write stall in Pebble, the durable adoption of a new epoch, and the step back, with which one burst coincided. An execution trace of a typical saturated server showed only 50 to 400 ms a read, so it missed the cause too. What found it was a goroutine dump whenever a read was 2.5 s old. In 63 of 104 dumps the runner was in a socket write or waited for the socket's lock. Each write wakes the machine's tunnel, the thread loses the core for more than Go's 10 ms, and the runtime then puts the runner behind every busy worker. Five lanes allow 26 of those. So the runner sent a few packets in each round, while the lanes' fair queueing divided only its own time.

Four variants took turns on every machine, 30 s each, in one run of 330 s without the split. Machines differ twofold in speed, so a comparison between machines would have been noise. About 135,000 reads each:

| Variant | Mean read | Over 0.5 s | Over 1.5 s | Bulk writes; reconciliations a server in 10 s |
|---|---|---|---|---|
| unchanged | 86 ms | 3.58% | 0.892% | 170; 27.7 |
| **one background task at a time while reads average over 60 ms** | 33 ms | 0.25% | 0.001% | 171; 29.3 |
| the same, with pauses of up to 3 times the task above 120 ms | 33 ms | 0.24% | 0.001% | 170; 27.9 |
| `GOMAXPROCS` 12 instead of 2, so that the kernel schedules | 43 ms | 1.11% | 0.253% | 159; 26.8 |

The pauses gain nothing, so they were left out. The chosen variant costs no throughput, since the core is saturated either way. Threads of low priority were not tried: they would hold Go's processors and Pebble's locks while they wait.

Noticed and left: in 24 dumps a read was the last user of a compacted table, and so evicted it from Pebble's cache, which yields after every few blocks.
