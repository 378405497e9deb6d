# Routing: reaching the true closest servers in a sparse keyspace

## Problem

At 5% adoption a v2 walk must reach the true 20 closest upgraded servers for 99.9% of keys, with no more hops than v1. `test/scale` measures that on real sockets. All runs were on a 32-core VM shared with other tests, under `nice taskset -c 12-31`. Each was run once.

## Runs

| Run | Servers | Setup | Result |
|---|---|---|---|
| 1 | 500 | The first version, production timers | 1,000 of 1,000 exact in both keyspaces. Hops 1.00 (v2) and 1.43 (v1). Ready in 16 s. |
| 2, 3 | 10,000 | All at once, on disk and then on tmpfs | Stopped after 4 minutes with about 2,400 and 1,700 started. Other work left 2 to 3 cores. |
| 4 | 10,000 | All at once, 14 to 17 cores, 3 s request timeout | Started in 4.5 s, and not ready after 4 minutes. Memory passed 27 GB and was rising. Retransmission took 15 to 18% of the CPU, key agreement up to 26%, and the state machines 16 to 22%. |
| 5 | 10,000 | Waves of 500, 10 s request timeout | 10,000 of 10,000 exact in both. Hops 1.440 and 2.182. Joined at 115 s, ready at 197 s, 12.7 GB. |
| 6 | 10,000 | Run 5 with gradual filling of client tables | 10,000 of 10,000 exact in both. Hops 1.447 and 2.159. Joined at 139 s, ready at 223 s, 12.8 GB. |

Run 4 is congestion collapse. The likely cause: a peer with no live contact seeds again every `probe_interval`, with new servers and so new key agreements, and nothing backs off. One server per machine would not notice; 500 to a core do. Waves and the longer timeout were changed together, so their separate effects are unknown.

Accuracy needed no tuning.

## Changes

**A ping-only server stayed live for ever.** The check after a timeout was an empty probe, which it answers. A unit test found it. The check now asks for contacts, which costs about 900 B, and only after a timeout.

**`findClosest` visits buckets in order of distance and stops early.** It used to insert every entry into a sorted list, and was 32% of the CPU of the routing tests. `BenchmarkFindClosest`, three alternating runs: 19.7, 16.9 and 22.2 µs before; 3.4, 4.0 and 3.4 µs after.

**Clients fill their tables gradually.** `lab/scenarios/faults.json` saturated 20 cores. Counting calls by caller in the simulator showed that filling client tables was 20,300 of 29,000 requests a second while clients joined, and 12,100 of 23,000 in the next 15 s. A client probed up to 256 contacts in each keyspace at every start, and asked again for each of up to 64 sparse buckets at every refresh. It now fills 4 buckets a refresh, and walks to its own position only while it has under 20 contacts. Runs 5 and 6 show no cost in hops, but each of those clients makes 1,000 walks, which fill its table. The hops of a client's first few lookups were not measured, and should be higher than before.

[lookup-latency.md](lookup-latency.md) replaced this filling with referrals.
