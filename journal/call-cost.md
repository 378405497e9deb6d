# The cost of a call among many processes

## The problem

At full size, 160 peer processes share 4 cores. `peak-faults.json` reached 280,000 calls a second on 248 cores, which is about 880 µs a call. Clients took 46% of that, servers 27% and the network's tunnel 17%. On a network that was mostly only slow, a sixth to a third of the calls were retransmitted, and 6% went through relays.

## Method

`many-processes.json --processes 0` and variants of it, on 4 cores of a shared AMD EPYC guest: 30 servers and 130 clients at 110 to 130 lookups/s, or with small writes. With so few servers all sessions would be warm, so a temporary patch made each anonymous call a first contact. One binary's CPU time varies by 10% between runs, and by 1% between networks that run **at the same time on the same cores**. So variants ran that way, once each unless the text says otherwise. At most 2.3% of the CPU time was stolen.

A call costs 380 to 460 µs there, and its profile is flat:

| Share of the peers' CPU time | % | Floor |
|---|---|---|
| X25519, once at each end | 19 | stays |
| the prekey's signature | 10 | stays for an unknown prekey |
| Noise's hashes and ciphers, with their garbage | 10 | about 2 |
| sending | 9 | stays |
| scheduler, monitor thread and hand-offs | 14 | one wake-up at each end, about 6 |
| the rest: lookup, index, codec, other allocation | 38 | |

On the cluster X25519 took about as long as here, and the rest two to three times as long. So misses of caches and interrupts set its cost.

## Changes

| Change | Gain by itself |
|---|---|
| One thread while a process is lightly loaded | Reads: clients 552 to 478 ms/s, with half the context switches; servers 472 to 450. Small writes: servers 704 to 630, clients 220 to 187. |
| `SCHED_BATCH` | On one thread, 4.7 and 2.5% in two runs. On two threads it gained nothing certain, and raised the median of absent lookups from 25 to 30 ms. |
| Both, in two alternating runs of reads and writes at 80% of the cores | 3,031 and 3,072 ms/s against 2,745 and 2,760. Retransmitted reads: 2,157 and 1,838 against 721 and 629. |
| Noise N from the standard library's HKDF, with pooled digests | Servers 421 to 404 ms/s, clients 434 to 418. `BenchmarkLookupContacts/prekey`: 22.7 to 15.8 kB of garbage a contact, and 175, 158, 173 µs against 161, 151, 148. |
| A prekey is verified once | Clients 524 to 417 ms/s if every prekey is known. By a model of the peak of `peak-faults.json`, about 40% are. |
| A background handshake in the sixth prekey session, not the third | Not measured. In that model, 6.6% of the calls started a handshake that hardly any later call used. With the previous row, set-up falls from 139 to 93 µs a call. |
| A worker of the lab polls its input | Clients 436 to 422 ms/s. The product never had that blocking read. |

The product's own programs, in `lab/gateway --records 10000 --duration 5s` on those cores, twice alternately, with the other changes of that day:

| Lookups/s | Gateway, µs: before; after | Servers, µs | Found p50, ms |
|---|---|---|---|
| 200 | 1,553, 1,680; 1,277, 1,270 | 2,863, 3,110; 2,515, 2,549 | 3.1, 3.8; 4.4, 4.3 |
| 1,500 | 799, 723; 791, 796 | 1,025, 907; 890, 879 | 12.9, 10.8; 13.0, 12.9 |

**One thread costs latency:** about 1 ms of a lightly loaded gateway's median, and up to 10 ms for a read that arrives during a long task. A burst runs on one thread for up to 80 ms of CPU time.

### Why the thread count adapts

With two threads, the one that takes a packet wakes the other, which finds nothing and then waits in `epoll`, where the next packet wakes it again. A fixed count of 1 would cap a gateway and a server that waits for its disk. Polling the load would cost more than an idle client does, so a timer of CPU time triggers the samples.

**A trap.** Go's monitor thread sleeps until an ordinary system call, and packets make none. On one thread, a long task then kept the sockets waiting until it ended. Workers now wake the monitor first (`TestAlarmFiresBesideALongTaskOnOneThread`).

## Needless retransmissions and relays

The timeout grew by twice the mean lateness, which covers about 85% of a long tail. An authenticated call's samples exclude its handler, so slow handlers were always polled. A needless retransmission cost the budget 8, but only while that had a balance, so the 20 reads of a lookup paid one penalty together.

Each type of request now has a `flow.Margin`, which follows late replies quickly and prompt ones slowly, and shrinks with each real loss. A query's first relay has one too. A call also selected its relay before it checked the budget, again at every poll, which was 3.5% of a client's time at the peak.

Simulated, one run each, before and after:

| | Retransmitted reads | Retransmitted `Store` calls | `Relay` calls | Absent p50/p99, ms |
|---|---|---|---|---|
| 300 servers, an exponential delay of 250 ms, no loss | 14,890; 7,687 | 6,322; 4,105 | 13,542; 10,658 | 1,185/3,174; 1,206/3,318 |
| `lookup.json`, 1% loss | 997; 1,024 | 736; 755 | 9,064; 5,858 | 273/488; 272/489 |
| `cut-links-wide.json` | 19,385; 19,404 | 4,381; 4,367 | 127,078; 126,642 | 327/911; 330/923 |

In `lookup.json` the p99 of the first provider stayed at 207 to 208 ms, and the p99.9, which is 3 lookups, rose from 378 to 479 ms. With real processes at 700 lookups/s, which saturates the cores, 94.1 and 99.3% were answered. That is one run each at the edge of the capacity, with the same number of retransmissions, so it shows little.

A call without any response still transmits after 1.5 s. Under real drops that completes a lookup whose other reads are paid for.

## Rejected

| Option | Result |
|---|---|
| Huge pages for the heap, by `MADV_COLLAPSE` of its resident blocks under load | Reads: servers 5 to 8% less and clients 1 to 4%, once the pages existed. But each page took 2.5 ms, as much as 25 s or more of the gain, and with bulk writes nothing was gained. |
| Huge pages for the binary | The kernel already mapped it so. |
| `GOGC=300` | 3% of a client's time, for 5 MB each and five times the page faults meanwhile |
| A timer slack of 4 ms | 1%, and 2.5 ms more in the median |
| Rounding timers so that they share wake-ups | It changed their order. The exact form was not built: by the profile it would save under 1%. |
| Prekey sessions of 30 minutes | Not built. By estimate it saves another 4% among 1,800 servers and nothing among 60,000, and a client would keep the keys of its reads for that long. |
| Reading a client's replies in batches, after a delay | Not built. It could save about 5%, at the price of latency, which also steers the admission of lookups. |

## Above the capacity of one machine

`scale.json --scale 0.22 --processes 4` puts 1.76 times the usual load on each of 4 cores. With these changes and the others of that day, one run answered 90.7% of its lookups, at least 76% in every 10 s, and stored 97.9% of its ids. A tenth of its calls were retransmitted, and the cores were 60% idle 20 s after the load. It has only 400 servers, so more of its sessions are warm than at full size.

## What stands in the way

At full size, with these changes and the others up to `efcd41c4`, `peak-faults.json` retransmitted 4 to 6% of its calls at 20,000 lookups/s, against 29 to 35% before. That rose to 12 to 14% after the failure of 5% of the machines. Eight profiled machines at that rate:

| Share of the cores | % |
|---|---|
| idle | 23 |
| clients; of that, X25519 and prekey signatures | 28; 6 |
| servers | 28 |
| the tunnel, for each packet | 17 |

Nearly every call is still two packets, two wake-ups and two key agreements. No function in user space outside the public-key work has over 2%, so a large gain needs fewer calls for each lookup. After the failure, calls to relays were 4% of all, and half of the `Relay` calls ended in an error.
