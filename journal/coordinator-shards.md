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

## First replays

| Servers, load factor | Cores | Result |
|---|---|---|
| 9,000, 1; one leader | 12 | 7,700 grants/s on 0.8 cores; no lapse, also after the crash |
| 18,000, 3; shards | 12, saturated | 39,000 grants/s on 0.6 to 0.7 cores each, with a mean delay of 0.6 s; about 5,000 lapses while joining, none after |
| 60,000, 1; joint renewals | 12 | Collapsed at 18,000 members, 13 s into the joins |
| The same, with the servers at a lower priority | 20 and 16, shared with other work | Stalled at 13,000 to 28,000 |

In the stalled runs no relayed batch failed, the kernel dropped no packet, the leader stayed, and no coordinator used more than 1.1 cores. We guessed that the replayed servers were starved.

## Reaching 60,000

That guess was wrong, or at most half of it. A replayed server now only sends renewals, with the product's schedule and failover, and verifies no view. 60,000 of them take 6 cores. The coordinators still collapsed, also on an idle machine.

Every row is `--servers 60000 --load-factor 3`, with the joins spread over a minute at that load too. A lease ends at an age of 10 s.

| Commit | Change | Machine | Result |
|---|---|---|---|
| 3fe4b49 | Cheap replayed servers | 32 idle cores, 3 runs | First lapse at 20,500, 25,000 and 29,200 members |
| 0e42c6d | Shards build and certify views; the leader answers a batch at once | 16 shared cores | First lapse at 48,600; all had joined later |
| 08e05f6 | No polls while a renewal waits; the leader signs last; less garbage collection | 16 shared cores | Passed; the slowest renewal after the crash took 8.8 s |
| 5a635a4 | A shard redirects past a silent leader | 32 idle cores, 3 runs | Two passed with an oldest lease of 9.1 and 8.7 s. **One lapsed 14 leases** after the crash, while the host withheld 150 CPU seconds |
| 40e6bf9 | Servers stay at their shard through an election | 16 shared cores | Passed; 8.5 s |
| 5d2e65a | Failover to the last coordinator that answered, then among the shards | 16 shared cores | Passed; 7.2 s |
| bc7de40 | No change of the coordinators | 16 shared cores, 2 runs | Passed; 5.4 and 5.5 s |
| f08c2e9 | The same, alternated with 3fe4b49, which lapsed at 26,500 to 28,200 | 32 idle cores, 3 runs | All passed; 6.6, 7.2 and 7.1 s. At the end of the joins the oldest lease was 6.4, 6.7 and **9.6 s** |

The thinnest margin is now the end of the joins, not the crash. There the shards send two views with most of 120,000 grants a second. Sending only a view's changes is the next thing to try.

The changes within one row were not timed apart.

- **Views.** During the joins nearly every grant has a view of 1.7 kB. The leader encoded each, and the shard decoded and encoded it again. A decision now names the view. That is as safe as before: the leader fixes the grant's content after its confirmation, others sign only what they have applied, and the time until the reply is like a delay in the network.
- **Batches.** The leader held a batch for 150 ms if any join in it waited for an epoch. With churn, that was most batches.
- **Polls.** The transport polls after 50 ms and then doubles. A renewal that took 400 ms cost four round trips, so delay made load. A renewal now allows a sixth of its timeout for the leader. Applying that to handshakes too was a mistake, since a busy shard drops those.
- **The crash.** An election takes up to 2.4 s, and a shard held a renewal for 2.25 s. Then it sent the server on, and the handshakes of all those servers met the new leader. Some timed out, and the next coordinator in the file was the crashed one: 0.9 + 2.25 + 3 + 3 s. A first fix had the shard redirect past the silent leader (33c6575). It did not cover timeouts, so grants now list the shards.

The changed order of random draws made the random-fault test refuse a healthy server in two seeds: one lost dial-back was enough. A second query now follows the first, and a leader confirms itself before it refuses.

## The ceiling, and why there is still one log

At 5d2e65a, one run each on 16 shared cores, all with 60,000 servers:

| Load factor | Grants/s | Cores per shard; leader | After the crash, with 3 shards |
|---|---|---|---|
| 1 | 41,000 | 0.4; 0.4 | 0.7 cores per shard, oldest lease 5.0 s |
| 3 | 123,000 | 0.9; 0.7 | 1.3 cores, 7.2 s |
| 5, joins over 2 min | 206,000, at a mean delay of 163 ms | 1.2; 1.0 | Saturated at about 130,000 grants/s on 1.6 cores each; 14 lapses |

One leader decided 206,000 leases a second, five times the need, and the log had one entry a second. What gave way was the shards, at about 45,000 grants a second each, while the leader used 0.9 cores. Their time goes to the servers' packets, which a Raft group per prefix would have to handle too. So one log stays. More coordinators, or a second socket and loop per shard, should raise the ceiling; neither was measured. The leader's own ceiling was not reached. By a profile it spends about 3.7 µs of its loop on a grant, which would put it near 250,000 a second.

## Members that become unreachable

A server's health check bypasses its socket, and coordinators dialled it only when it joined. A member whose inbound port closed later renewed for ever, and counted against its quorums. Dialling every member regularly would add idle traffic. Instead a server that has had no request for 6 probe intervals says so in its renewal, and gets the lease only after a dial-back.

## Shards (from docs/coordinators.md at `25fbb84`)

Above `shard_threshold` servers, the followers that answer the leader are **shards**, and the leader is one only if fewer than two do. Each coordinator has an equal range of the keyspace, and the shards divide the ranges of the others, so the loss of one of four shards moves 30% of the servers. Each grant names the server's shard, which the server uses next unless it has recently timed out there, and lists all shards. After a failure a server tries the coordinator that answered last, then the other shards, and then the rest.

| Work | Done by |
|---|---|
| Sessions, dial-backs, building views and collecting their certificates | the shard |
| The decision on each lease, from batches of up to 256 renewals; expiries; the log | the leader |

The leader confirms itself after a batch arrives, as for a single request, and replies at once. A decision only names its view and policy. The shard adds them from its own roster, or answers `Busy` if it has not applied their epoch within a quarter of `RenewInterval`.

During an election a shard keeps renewals for up to three quarters of `RenewInterval`, and has their servers ask again. When the leader loses a shard, nothing expires for one lease bound.

The log is not divided: it has one entry per epoch at any size.

## Figures (from docs/coordinators.md at `25fbb84`)

### Renewals over real sockets

```
wayfern-lab coordinators --servers 60000 --load-factor 3
```

The command starts five coordinators and 60,000 replayed servers on one machine, within a minute. It runs them for 30 s, kills the leader, and runs 30 s more. It fails if any lease lapses. A replayed server has its own key and sockets, two leases, and the product's schedule and failover, but verifies no view and has no disk. `--load-factor` multiplies the rates of renewals and of churn, which is 30% an hour. A run needs about 14 cores.

Ranges cover three runs at commit `f08c2e9` on an idle virtual machine with 32 AMD EPYC cores. No lease lapsed. A lease ends at an age of 10 s.

| Stage | Grants/s | Mean delay | Oldest lease | Cores per shard; leader |
|---|---|---|---|---|
| Joins, 64 to 65 s | 60,000 to 62,000 | 241 to 375 ms | 5.4 to 8.3 s | 1.2 to 1.3; 0.7 to 0.8 |
| Steady | 126,000 | 79 to 106 ms | 6.4 to 9.6 s, as the joins end | 1.0 to 1.1; 0.7 to 0.8 |
| After the crash | 114,000 to 117,000 | 218 to 247 ms | 6.6 to 7.2 s | 1.2 to 1.4; 0.7 to 0.9 |

With `--load-factor 1`, in one run on 16 shared cores, each coordinator takes 0.4 cores for 41,000 grants a second, and the oldest lease after the crash is 5.0 s.

The shards saturate before the leader does, at 45,000 to 50,000 grants a second each. Round trips are those of loopback.

### In virtual time

AMD EPYC, 32 cores shared with other work, so times are upper bounds. Five coordinators with production timers, and servers that all start within 3 s:

```
go test ./internal/coordinator -run '^$' -bench Join -benchtime 1x
```

| | 10,000 servers | 60,000 servers |
|---|---|---|
| virtual time until all have leases (CPU time is not simulated) | 4.0 s | 3.1 s |
| real time to simulate that and 6 s more, servers included | 2.7 s | 16 s |
| leader's expiry scan per epoch | 5 ms | 36 ms |
| governor's observation per epoch | 3 ms | 37 ms |
| entry in the steady state | 8.6 kB | 47 kB |
| snapshot without history | 0.6 MB | 3.6 MB |

With 60,000 members and 49 hours of history at 30% churn an hour, an epoch of 5 joins and 5 expiries applies in 0.6 ms, and the snapshot is 105 MB per keyspace. The setup takes minutes:

```
go test ./internal/roster -run '^$' -bench Churn -benchtime 2000x
```

The longest of 20 simulated elections after a leader crash takes 0.75 s with development timers, and no lease lapses (`go test ./internal/coordinator -run LeaderCrash -v`).
