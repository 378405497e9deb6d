# Bundles: several reads in one datagram

## The problem

In `lab/gateway`, with 40 servers, a lookup at 1,000/s took the gateway 1,100 to 1,200 µs and the servers 1,500 to 1,800. The targets were 600 and 850, and 6,000 lookups/s on 8 cores. [Local changes](wake-ups.md#what-stands-in-the-way) could give a tenth.

One warm lookup at 400/s, in one run. It makes no handshake and no key agreement. The servers' column includes their upkeep and the scrapes of this count.

| | Gateway | All servers |
|---|---|---|
| datagrams sent | 20 | 23 |
| system calls | 39 | 111 |
| context switches | 15 | 28 |
| allocations | 834, of 93 kB | 704, of 82 kB |

A prototype without HTTP, retransmission, coverage or disk sends the same 20 requests. On the same 8 cores it took 333 to 422 µs and 582 to 714 (six runs), and on 4 shared cores 389 and 769. So the servers' target is 1.1 to 1.5 times the cost of a datagram and a wake-up for each request. HTTP adds about 160 µs to the reader's floor. No implementation that keeps 40 datagrams has room for the protocol within those targets.

**Wrong guess:** that saturation would batch by itself. On 4 cores at 1,500/s, with a backlog of 1.5 s, a lookup cost as much as at 1,000/s. The reader's limiter keeps the servers' queues short, so each packet still woke a server.

## Options

A request may wait for others to the same server, and the responses return in one datagram. Each packet keeps its own encryption and state, so the format is only a container. Segmentation offload needs packets of one size, and would not batch the responses.

`lab/gateway --records 10000 --duration 5s` on 4 cores of a shared guest, one run each:

| Wait; loops | Datagrams sent; gateway µs; servers µs, at 1,000/s | Absent p99 at 1,000, 2,000 and 3,000/s, ms |
|---|---|---|
| none; 2 | 20.0; 1,088; 1,574 | 50; 3,462; 44% fail |
| 2 ms; 2 | 17.0; 855; 1,182 | 8; 22; 2,959 |
| 2 ms; 1 below 2,000/s | 9.7; 791; 1,005 | 11; 11; 315 |
| 4 ms; 1 below 2,000/s | 6.8; 523; 650 | 9; 19; 73 |

Loops have their own sockets, so each added one divides the requests that can share a datagram. A shared socket would keep them together, but would also put all replies and the peer's own renewals behind one reader. The pool instead uses fewer loops while they bundle. A fixed 1,500 lookups/s for each failed on a machine that was half as fast, where one loop kept a queue of 460 ms. The count now follows the loops' utilization.

## Always, or only when round trips are slow

`7f8ef271` bundles whenever that halves the datagrams. `--duration 6s` on 8 cores of an idle 32-core guest, three alternate runs:

| Rate | Version | Datagrams | Gateway, µs | Servers, µs | Absent p99, ms | Failed |
|---|---|---|---|---|---|---|
| 1,000/s | no bundles (`a154ff13`) | 20.0 | 1,086 to 1,222 | 1,457 to 1,768 | **4.6 to 5.9** | 0 |
| | always | 7.4 | 756 to 905 | 936 to 1,171 | 10.3 to 11.6 | 0 |
| 2,000/s | no bundles | 20.0 | 961 to 1,102 | 1,290 to 1,512 | 7.5 to 13.5 | 0 |
| | always | 7.2 to 7.6 | 704 to 787 | 806 to 943 | 11.0 to 11.9 | 0 |
| 3,000/s | no bundles | 20.0 | 853 to 932 | 1,136 to 1,234 | 34 to 105 | 0 |
| | always | 6.4 to 6.6 | 685 to 736 | 752 to 805 | **14 to 17** | 0 |
| 6,000/s | no bundles | | | | | 28 to 42% |
| | always | 4.4 to 4.8 | 582 to 746 | 548 to 678 | 132 to 1,822 | **0** |

At 1,000/s that saves a third of the CPU time, still misses both targets, and doubles the p99 of an idle local network. The p99 comes first, so requests now wait only while round trips exceed the wait anyway. That holds across the internet and under load, but not in this benchmark at 1,000/s.

## The result

`3b10e98a`, in three runs that alternated with `9970e67`, on 8 cores of a slower guest (CPU family 25) whose other cores ran other benchmarks:

| | `9970e67` | Now | Target |
|---|---|---|---|
| gateway at 1,000/s, µs | 1,574 to 1,764 | 1,329 to 1,464 | 600: **missed** |
| servers at 1,000/s, µs | 2,963 to 3,227 | 1,961 to 2,135 | 850: **missed** |
| absent p99 at 1,000/s, ms | 14 to 53 | 7 to 8 | |
| highest rate without a failure | 1,000; once 2,000 | 3,000; once 6,000 | 6,000: **missed** in two runs |

The command is `lab/gateway --records 10000 --overhead-rate 0 --burst 0 --duration 6s --rates 30,1000,2000,3000,6000`. At 6,000/s a lookup may take 1,333 µs of 8 cores. Gateway, servers and load generator took 1,250 to 1,570 with `7f8ef271` on the faster guest, so that rate is at the machine's limit. The two versions have not run on one guest, so the adaptive rule's own cost at 6,000/s is unknown.

With worldwide delays, 1% loss and a crash of two of 40 servers, a gateway at 800 lookups/s made 483,505 reads while the whole network sent 345,817 datagrams. All 24,129 lookups were right (one run).

## What it does not gain

Bundles need 250 requests/s to one server: 500 lookups/s among 40 servers, and 12,500/s among 1,000. A gateway of a production network never bundles, and pays only for the estimate. The simulator does not model the wait.

`BenchmarkOverload` is unchanged within its noise: beside ten times the capacity in reads, the p99 was 81 to 94 ms with bundles (three runs) and 72 and 98 without.

## What remains

With bundles the gateway's profile is flat. The largest shares are HTTP with 13%, clock readings with 11%, sending with 10% and allocation with 10%. One clock reading for each callback would save about 8%. It was not built, because a server must read the clock after its store, and a second kind of clock invites the mistake. Five sites allocate 57% of the bytes: the transport's call, the decoded reply, the relay's call, a search's servers and the reply's bytes. Pooling them would save about 6% by estimate, and was not built: timers and late packets still refer to a finished call.
