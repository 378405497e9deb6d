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

## Round trips (from docs/routing.md at `be4638e`)

A peer keeps a round trip for each server that it has asked. The estimate falls to a lower sample at once and moves an eighth of the way to a higher one, so a retransmission hardly changes it. A timeout sets it to `request_timeout` until the next reply, and a refusal doubles it and adds 60 ms.

Each contact in a reply, and each member of a view, comes with a **hint**: the responder's own round trip to it. For a server that it has never asked, a peer estimates √(a² + b²) from its round trip a to the responder and the hint b. It stores that only if a or b is at most 60 ms, since that bounds the error. A hint replaces a measurement only once, and only if that is far above a + b.

A server without a hint is estimated from the first samples of other such servers, or the mean of all samples if that is higher.

| Timer | Value |
|---|---|
| A request is **overdue** | 1.25 × its server's estimate, or else the mean, + 20 ms + 3 × the mean excess of all samples over their estimates |
| **Hedge delay** | The mean of all samples + 3 deviations, from 50 ms to half of `request_timeout` |

The transport gets the estimate too, for its first retransmission.

## Tables (from docs/routing.md at `be4638e`)

| | Server | Client |
|---|---|---|
| Buckets | One for each length of the prefix shared with its node id | 64, by the first 6 bits |
| Bucket size | 20, and 128 in its neighbourhood: its longest prefix with 20 live contacts | 4, of which up to 3 are referrals |
| Filling | Asks a near contact for its fastest ones in each bucket, and probes those that fill a slot or beat a slow entry. Probes the members of its region when its view changes. | Asks the same for each eighth of the keyspace, and keeps the replies as referrals. Asks again when it finds a much nearer source or the network has grown by half. |
| When idle | Probes one contact per `probe_interval` | Renews one eighth of one table, and probes one dead contact, every 6 intervals |

A **referral** has answered the server that named it, but not the client. It costs no key agreement until a lookup uses it, is dropped at its first timeout, and is never passed on, saved or counted as a contact.

Refreshes start at 3 × `probe_interval` and triple up to `refresh_interval`. A refresh fills the table. It first walks to the peer's own position if the table has under 20 entries, or on a server that speaks the keyspace and that no view lists. A server skips a full bucket whose last fill gained nothing, until the network has grown by half or the interval has reached `refresh_interval`. Once per `refresh_interval` every peer also probes 2 bootstrap servers and 2 that a coordinator names, which joins the sides of a long partition, and a server walks if no coordinator answers. A peer probes 8 of each while its table is small or it knows no server within 60 ms. A client starts over when the network has doubled since its last walk.

| Event | Effect |
|---|---|
| A server answers a query | It enters every table that it speaks and that has room. Nothing else adds a contact, so mute and outbound-only peers stay out. A server calls from another port than it serves on, so its own calls open no NAT mapping for a probe. |
| Its bucket is full | It replaces a dead contact, or one that is slower by a quarter plus 10 ms. |
| A call times out | The contact is checked with a query for contacts. Concurrent timeouts count once. |
| The check times out too | The contact is dead: replies omit it, and walks use it only when no live contact answers. |
| The fifth timeout in a row, while other servers answer | The contact is evicted. An isolated peer evicts nobody, so it can rejoin. |

## Walks (from docs/routing.md at `be4638e`)

Lookups and announces need any one server of the key's region, so their walk starts as an **approach**. The cost of a candidate is its round trip plus 60 ms for each further hop that it is expected to need. The hops follow from its XOR distance and the number of servers, which replies report. The walk keeps the 2 cheapest candidates in flight, and the cheapest likely replica, and replaces an overdue one. Above a cost of 120 ms it keeps one more of each. A responder returns its 4 cheapest next hops and 2 likely replicas.

A walk that has run out of useful candidates, or has sent 16 requests, becomes **exact**. It asks the 3 closest known servers at a time, and all of the closest 20 once the closest has replied. It asks another in place of one that is slower than the hedge delay. It sends at most 400 requests.

A query carries only a prefix of the target. In an exact walk a reply lists the 20 closest contacts, and up to 20 more that the prefix is too short to rank. After a full reply the walk adds 4 bits, up to 48, which separates clustered node ids.

## Measurements (from docs/routing.md at `be4638e`)

performance.md has the latency and cost of lookups. The figures below are for exact walks, and for lookups with the default limit.

```
TMPDIR=/dev/shm go test ./test/scale -v -run Sparse -timeout 20m -args -servers 10000 -keys 10000
```

The test starts 10,000 servers, 500 of them upgraded, in 20 processes. Each has its own UDP socket and Pebble directory. Ten upgraded clients then walk to 10,000 random keys in each keyspace, using routing tables alone, starting as soon as they are ready. A walk is exact if it returns the true 20 closest servers of the keyspace, in order. Hops count the referrals to the closest one, with a contact from the client's own table as 1.

These figures are from one run on 20 cores of a shared 32-core AMD EPYC VM, on loopback and tmpfs, with no added delay, loss or churn. The timers are the production ones, except a 60 s membership lease, renewal every 20 s, an epoch every 5 s and a 10 s request timeout.

| Keyspace | Servers | Exact walks | Hops, mean | Hops, p99 | Requests, mean | Requests, p99 |
|---|---|---|---|---|---|---|
| v1 | 10,000 | 10,000 of 10,000 | 2.30 | 3 | 23.3 | 35 |
| v2 | 500 | 10,000 of 10,000 | 1.47 | 2 | 21.7 | 36 |

Lookups in serve-both, of 1,000 records from an old provider, 1,000 from a new one and 1,000 absent ids:

| Reader | Correct | Requests, mean |
|---|---|---|
| old | 3,000 of 3,000 | 21 to 23 |
| new, which asks both keyspaces | 3,000 of 3,000 | 23 to 25 |

| Stage | Time | CPU, summed | Sent | Resident memory |
|---|---|---|---|---|
| All servers have joined, in waves of 500 | 169 s | 1,641 s | 3.1 GB | 19.8 GB |
| All are ready, which takes one more lease | 239 s | 1,898 s | 3.4 GB | 17.1 GB, or 1.7 MB a server |
| Walks and lookups have ended | 356 s | 2,274 s | 4.1 GB | 18.4 GB |

A join costs about 160 ms of CPU over the whole network. With 500 servers to a core they must join in waves: started all at once, their requests time out and are retried faster than the cores can serve them.

`make test` runs the same checks with 1,000 keys, on 500 servers at 5% and on 240 at 50%.
