# Coordinators

Times are from a 32-core AMD EPYC shared with other builds. The load average was about 10 unless stated. Each figure is one run, not an alternated comparison.

## Reproducible Raft

Problem: etcd's Raft draws its election timeout from a global unseeded source, and simulations must replay from a seed.

Options: fork the library; tick followers with the deprecated `TickQuiesced`; never tick followers. We chose the last. A follower calls `ForgetLeader` after 4 silent heartbeats, which ends its refusal of pre-votes, and `Campaign` after a seeded 5 to 8. Only the leader is ticked, and its timeouts are not random. A test compares a digest of all messages of two runs with faults. The longest of 20 elections took 746 ms with a renewal interval of 1 s.

## Wiped and rolled-back disks

Problem: Raft assumes that a node never forgets a vote or an entry.

| Option | Result |
|---|---|
| New Raft id at every start | A restart of all coordinators has no voter left. Rejected. |
| New Raft id for an empty disk | Handles a wipe, but a restored backup keeps its id. |
| A restarted node waits for a majority of the *others* | Detects every rollback. But with 3 coordinators and one down, any restart stops the network until the third returns. Rejected. |
| Write counters gossiped in every message, and a new id when one is above the disk's | Chosen. It misses a rollback only if every coordinator that heard of the lost writes is unreachable; the docs list this. |

Followers talk only to the leader, so without gossip the leader would be the only witness. The counter must not rise before the check, or replaying the log could hide a short rollback.

Founding needs all coordinators, because two wiped disks of three look exactly like a new network. The first version announced "there is a history" as soon as it had built the first snapshot in memory. A crash before the fsync would have left every disk empty and every coordinator waiting. Found by reading; the flag now follows the write, and a test restarts everything at 100 instants of the founding.

## History

Problem: 60,000 servers at 30% churn make 1.8 million views in the horizon. Copies of about 30 members each would be over 2 GB. Stored as status changes per server plus three epochs per view, the snapshot is 105 MB.

| Step | Epoch of 5 joins and 5 expiries, full history |
|---|---|
| Rebuild a changed region from the index of all past servers | 2.14 ms |
| Rebuild it from its current servers and the joiners | 0.58 ms (under a load average above 100) |

Pruning is a full scan every H/16, which needs no queue in the snapshot.

## Snapshots

Wrong guess: encoding the live roster would stall the loop for under a second. With a full history it took 5.2 s, twice the election timeout, and all coordinators reach the threshold together. Commit 442b2a9 has that version.

Copy-on-write would have touched every structure. Instead, offloaded work decodes the previous snapshot, applies the log since, and encodes the result. It shares nothing with the loop. It costs a second application of every entry and a second roster in memory. A new learner now waits for the snapshot that lists it, and the leader withholds older ones, which the learner would reject after the whole transfer.

## Grants and signatures

Checking after the signatures arrive that the view is still current can starve a region that changes every epoch. So a grant's content is fixed at one instant after the ReadIndex round, and followers sign from history. The lease is timed from the request, so the later reply is safe.

Two waiting requests of one server with different addresses would replace each other's listing forever. Only the latest one waits.

## Suspected splits

Servers cut off together expire up to a renewal interval apart, so a count of expiries alone removes the first three unmarked. Counting overdue members marks the first one already. That is not enough: with two holders removed and marked and the third still listed, no key has three suspects. So the expiries of a suspected split also wait for each other, for at most 1.5 renewal intervals. Without the wait, the test of one epoch fails.

"Silent in v2 but renewing in v1 is a crash" would misfire just after a split heals, when the v1 renewal arrives first. It therefore needs a renewal interval of uninterrupted v1 renewals.

## Scale

60,000 servers: the scan takes 36 ms and the observation 37 ms per one-second epoch. Under a load average near 280 they took 105 ms and 348 ms. They are linear in the members, with a map lookup for each. A slice indexed by server number is the next thing to try.

## Test strength

Eleven guards were disabled one at a time, with the two random-fault tests skipped. Seven made a test fail. The pause test passed without its guard, because the one-third rule covered for it, and the healed-split rule had no test; both now fail without their guards. Two guards still have no test of their own: the frozen counter before verification, and the check of a heartbeat's commit index against the log. 200 seeds of random crashes, pauses, partitions, wipes and rollbacks passed; the suite runs 12.

## A full disk

The coordinators' log had its own Pebble database, without the record stores' handling of write errors, and needed a restart after a full disk. It now uses their database, which reopens itself. A write that failed may prove durable after reopening. That is harmless here, because the only next write is the retry of the same record under the same key.

A run on a full 8 MiB tmpfs recovered within 5 s of freeing the space, and showed another defect: `/readyz` answered 200 throughout, because Raft's state still named a leader. A coordinator whose write is being retried is now not ready.

## Timers (from docs/coordinators.md at `25fbb84`)

| Name | Definition | Production | Development |
|---|---|---|---|
| lease bound | 1.05 × `MembershipLease` | 10.5 s | 3.15 s |
| overdue | silent for more than `MembershipLease` / 2 and 1.5 × `RenewInterval` | 5 s | 1.5 s |
| expiry window | 2 × lease bound | 21 s | 6.3 s |
| heartbeat | `RenewInterval` / 10 | 300 ms | 100 ms |
| election timeout | 5 to 8 heartbeats | 1.5 to 2.4 s | 0.5 to 0.8 s |

## Requests (from docs/coordinators.md at `25fbb84`)

| Request | Served by | Result | Failures |
|---|---|---|---|
| `Renew` | leader, or through a shard | lists the caller if needed, and grants a lease; a companion renews the other keyspace in the same request, and is decided separately | `Invalid`: unspecified or multicast address, or port 0. `Unsupported`: a keyspace above the caller's software version. `StaleDisk`. `Refused`: the key renews from another address and is not overdue there, a new listing, or a member that has had no request for 6 probe intervals, answers neither of two queries at its address, its subnet has `max_servers_per_subnet` members, or the caller has a view from a future epoch |
| `Leave` | leader | removes the caller; idempotent | `StaleDisk`. `Refused`: fewer than F+3 members would remain, unless the leave is permanent, another keyspace is complete, and this one is complete in neither the latest nor the installed policy |
| `Execute` | leader | commits an operator's command | `Forbidden`: not an operator. `Invalid`: signature. `Refused`: wrong sequence, or the governor's error. `Unsupported`: no governor |
| `GetStatus` | leader, anonymous | epoch, installed policy, counts, the governor's description | |
| `GetHistory` | any | the view of a position in a past epoch | `Busy`: not applied yet. `Refused`: pruned |
| `GetUpdate` | any, anonymous | the revisions that the caller lacks | |
| `GetServers`, `GetHealth` | leader; any. Both anonymous | the members and recent losses; whether this coordinator votes or leads | |
| `GetSeeds` | any, anonymous, even without a leader | up to 8 random members of the regions that overlap a prefix | |

A follower answers a request for the leader with `Redirect`, or `Busy` if it knows none. The leader serves a request only after a quorum has confirmed it in a Raft ReadIndex round that began after the request arrived. One round serves all waiting requests.
