# Sharding the coordinators

Problem: 60,000 upgraded servers renew two leases each, 50,000 a second, and three times that is the required headroom. After a leader crash, all of them make first contact with the new leader within a lease.

`wayfern-lab coordinators` replays that load on real sockets. Its first run, 30,000 servers joining over 20 s on 12 cores, lost the leader at about 6,000 members and never kept one again: Raft's heartbeats waited behind handshakes and renewals. The transport now gives consensus a lane and a handshake queue of its own. With one leader and 9,000 servers, a grant cost it about 100 µs (7,700 grants/s on 0.8 cores), so 150,000 a second was out of reach.

| Option | Verdict |
|---|---|
| One Raft group per id prefix, as first designed | Not built. Replica sets cross prefixes while v2 is sparse, so shards are not independent just when it matters. Policies, the census and suspected splits all need a second level of agreement. And the log is not the load: it has one entry a second. |
| Followers grant leases under a lease of their own from the leader | Not built. It adds a second clock assumption to every lease. |
| Followers take the sessions of a key range and forward batches | Chosen. No safety rule changes: the server times its lease from before the batch, and the leader confirms itself after it. |

The leader assigns the ranges in each grant. A fixed range per coordinator was the first idea, but servers would then have to probe a dead one to find out when it is back, at a timeout each.

What went wrong on the way:

- With the threshold at 0 by mistake, the random-fault test found a follower that was cut off just after a request. Its dial-back failed, and it refused a healthy server for good. A follower now redirects to the leader instead. A quarter of the simulator's seeds run with the threshold at 0.
- Two followers that fail together cost some servers two timeouts, which is nearly a lease. So the loss of a shard holds expiries, as an election does.
- The replay's own servers were the first bottleneck, because every join makes 30 of them verify a view. A worker now runs neighbours, which share the verification.

## Replays so far

| Servers, load factor | Cores | Result |
|---|---|---|
| 9,000, 1; one leader | 12 | 7,700 grants/s on 0.8 cores; no lapse, also after the crash |
| 18,000, 3; shards | 12, saturated | 39,000 grants/s on 0.6 to 0.7 cores each, with a mean delay of 0.6 s; about 5,000 lapses while joining, none after |
| 60,000, 1; joint renewals | 12 | Collapsed at 18,000 members, 13 s into the joins |
| The same, with the servers at a lower priority | 20 and 16, shared with other work | Stalled at 13,000 to 28,000 |

In the stalled runs no relayed batch failed, the kernel dropped no packet, the leader stayed, and no coordinator used more than 1.1 cores. The workers stopped reporting, so they were probably starved, but that is not shown. Repeat it on an idle machine first. Two things to try then: send only a view's id and certificate from the leader to a shard, since views are most of a batch during joins; and make a server poll less often while its join waits for an epoch, which was a fifth of the workers' CPU.
