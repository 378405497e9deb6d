# How the membership rules were turned into code

The starting design gives ten rules for proving STORED and NOT_FOUND. Several could not be built as written at 10,000 servers, or had a simpler equivalent. This entry records each change and the argument for it. The first version of every argument was made on paper; `lab/simulation` and the seeded fault schedules are what test them.

## What a server fetches: regions

Problem: a full list is 60,000 × 50 B = 3 MB per server, and 10 changes a second to 60,000 servers is about 30 MB/s from the coordinators. Clients need the replica set too, and cannot call coordinators.

| Option | Why not |
|---|---|
| Full list with deltas | The traffic above, and nothing small to hand to a client. |
| Each server's 20 nearest | Does not determine the replica set of the keys at the edge of its range. |
| Longest own prefix with 20 members | Wrong when the sibling has fewer than 20: the sibling's keys spill into it. |
| **Regions: halve while both halves have 20** | Chosen. Every replica set lies within one region, so one signed list of 20–100 members serves servers, readers and writers alike. |

## Key ranges: a decision diagram, not prefixes

First plan: cut a region into prefixes with a constant replica set, and keep coverage per prefix. It fails on paper. Among 60,000 random ids some pair shares about 32 bits, 16 more than their neighbours. When the 20th replica is one of such a pair, the choice depends on bit 32 alone, so the keys on one side are 2^16 separate prefixes.

Second plan: round keys to a fixed number of bits. Rejected, because the replica set would no longer be the true 20 closest that promise 1 speaks of.

"Node n is a replica of key k" is a threshold function: add up the sizes of n's sibling subtrees at the bits where k differs from n, and compare with 20. As a reduced ordered decision diagram that has at most 20 nodes per level and usually about 20 in all. `unique.Handle` gives hash-consing, so equal sets are equal pointers. "Covered by at least F+1 sources" is one pass of F+1 operations per source, with no partition of the keys.

## The write set: three settled servers instead of a union

Rule 3 widens the write set to everyone who was a replica during the last L, to guard against a mass join that displaces a whole set while its leases run. With regions that is awkward: after a cold start of 10,000 servers, the previous replicas of a key are 20 servers anywhere in the network, and every writer would need them.

Replacement: all but F of the present replicas acknowledge, and 3 of those have been listed for longer than L.

Argument. A reader under an older view x uses leases, so x was current less than L ago, and every settled server was a member in x. Say r replicas of x have since been removed. They hold no lease, so r ≤ 2 and the reader skips at most 2 − r of the others. A settled replica of the new view that was not a replica in x must have been promoted by one of those removals, so there are at most r. Of any 3 settled acknowledgers, at most r + (2 − r) = 2 are outside the reader's quorum.

Cost: the first write of a new network waits L, and so do writes to keys whose set was almost wholly replaced by joiners.

## Fences need not be durable

Rule 4 has a server save a newer epoch before it replies. But a restarted server cannot be trusted before its first grant anyway, since its disk may have been rolled back. That grant has an epoch at least as high as any fence that it lost. So the fence lives in memory and a copy costs the source no fsync.

A first version kept a flag "my view is superseded". It has a hole: fenced by the sibling's view after a split, a server could then adopt an intermediate view of the parent from a slow writer and acknowledge again. A list of fences by prefix closes it; one number does too. The server acknowledges only while its view is known to be in force through the highest fence.

## Skipped views

A server that is handed view 7 while it has view 5 does not know when 5 ended. Each view therefore carries the epoch of the last change before it. If the server knew its view to be in force at that epoch, nothing was skipped. Otherwise it has a gap like any other, fetches the view, and covers it without copying if it was a replica. A copier applies the same reasoning for its sources, which is needed when a view was so short-lived that nobody adopted it. A per-server floor stops this from reviving coverage of keys that were deleted.

## Epochs are milliseconds

The horizon, settling and policy installation all need the age of an epoch. Wall clocks may jump, and safety is meant to assume only bounded drift. An epoch is the previous one plus the monotonic time since the leader applied that one, so a difference of epochs is a lower bound on real time, and no table from epochs to times exists.

## One membership per keyspace

A server renews separately in v1 and v2, with a separate incarnation in each store. That doubles the renewals of an upgraded server. In return an upgrade is a join, a downgrade is a leave, an unannounced swap of binaries is an expiry, and wiping one store resets one keyspace, all with no code of their own.

## Stricter than the initial design

- A write is acknowledged, and an answer counted, only under exactly the caller's view, although the initial design allows any epoch with the same replica set. A joiner's catch-up hands the new view to all its neighbours within a round trip, so the window is short.
- All three bridges make the quorum write. The initial design has one write and two check. Checking is a lookup per record, which costs more than an idempotent batch write and adds a round.
