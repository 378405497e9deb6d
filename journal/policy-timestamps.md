# Policy timestamps

## Problem

Once a status says new-only, no new provider may send a multihash, even beyond a split. But announces must outlast the coordinators for G, and a cut-off provider cannot tell a split from their outage. It asked servers: one with a lease, or 3 within G of theirs, proved the policy current. Both statements were unsigned, so one faulty server could cause a leak ([bug 279](bug-279-simulated-multihash-leak.md)).

## Options

A scenario cuts off 6 of 21 servers and 3 clients before the step, and announces after it. The table has the runs with a leak, of 8 seeds. The first three rows are from prototypes.

| Rule | 1 server claims a lease | 3 do |
|---|---|---|
| As before | 8 | not run |
| Ignore a refusal that the verified policy contradicts | 8 | not run |
| Require 3 leased servers | 0 | 8 |
| A signed timestamp | 0 | 0 |

The second row made the original seed pass, and left the cause.

## Design

- **Issue.** After an epoch, once in `max(L/3, G/60)`, the leader asks each coordinator to sign the latest policy's sequence, a lifetime and its own wall clock. The leader then confirms its leadership and that the policy is still the latest. All times precede that confirmation, so a pause of the leader cannot date a timestamp after the next policy.
- **Clocks.** The leader keeps the majority with the latest times, and the earliest of those counts: the median. One shared time would let a single wrong clock stop all v1 announces. Peers refuse a timestamp that is over ε ahead. They judge expiry by their own clock, which servers' clocks can advance but not set back.
- **Lifetime.** The interval, L, G and ε, so that a clock that is ε ahead still accepts the last one for G. The lifetime is signed, so no revision extends a timestamp. The step waits for it and another ε, for a clock that is behind, and 5% for drift: 75 minutes. That covers the wait for enforcement, which the notice therefore no longer has.
- **A timestamp of an earlier policy suffices.** It shows that no policy after the known one existed either. So a new policy needs no new timestamp before peers can act.
- **Replies are still needed**, but only as a further condition. A timestamp alone would let a peer that wakes from a pause act on a policy that was replaced an hour ago.

The probes with an empty `Store`, the heartbeat's `IsLeased`, and the bound on retransmissions after a check are gone.

## Cost

Computed for the default parameters and 3 coordinators. A timestamp has about 150 bytes.

| Party | Work |
|---|---|
| A coordinator | 1 signature a minute; the leader also verifies 2 |
| A server | 150 bytes in one grant a minute, and 6 in each renewal. It verifies nothing, since the grant's session is authenticated. |
| An idle client | at most 3 copies a minute, in heartbeat replies; no verification |
| A busy peer | 2 signature verifications in 66 minutes (`TestTimestampsAreVerifiedOnlyWhenNeeded`) |

A server that forges timestamps costs a peer at most one failed verification per reply, and one walk if its forgery hid the latest authentic one.

## What cannot be fixed

A reader whose own keyspace is incomplete needs the other one to find stored records. After G without a timestamp, it is either in an outage of the coordinators, where those records must stay findable, or beyond a split, and it receives the same messages in both cases. It goes on reading. No reply permits or hastens that, and a reader whose keyspace is complete now stops. For the same reason a cut-off provider goes on renewing its v1 leases.

Waiting for the timestamps of the last policy that serves old readers would not help them either: they would be refused for an hour of prefer-new. They omit the multihash from v1 reads instead, once v1 writes have stopped.

## Wrong guesses

- The first version asked a coordinator for the time if a provider's clock was far ahead. Servers refuse such a provider's leases anyway, so that was removed.
- A check first ended at any reply, even one to a request from before it. A bulk announce on a link of 125 kB/s then resumed before its queue had drained, and kept a median queue of 99 ms instead of 39 ms, in 10 of 16 seeds above the test's limit.
