# Intents and deadlines

This is the write side of the key filter, whose [model](key-filter-model.md) has the rules. It makes one statement true: a served claim has a future deadline, so a majority of its replicas have synced an entry that lasts as long. [Protocol](../docs/protocol.md#intents-and-deadlines) describes the result. This entry has the places where the product differs from the first design, and why.

## Where a deadline is enforced

| Option | |
|---|---|
| A claim is neither served, accepted nor copied after its deadline (the first design) | Every scan, digest and transfer must then agree on which claims exist, although servers have different deadlines for a key. One copy path that omits a deadline loses records. |
| A claim is only not served (chosen) | Stores, digests and sessions are unchanged. The invariant rests on one check in the read path. A **dormant** claim is revived by a refresh, which is a first announce by its holder. |

A provider's claim is still refused without a future deadline, so that the holder count of an announce counts only servers that serve it. The deadline belongs to the key and lives in the filter, so claims need no field, and a resend needs no saved deadline: a server that knows one takes the claim. At first the provider therefore sent its records to all replicas even after a failed intent, and its leases once that was overdue. In an overloaded network, where half of all intents timed out, each failed attempt then cost up to three requests a replica instead of one. Now a replica says whether it knows a deadline, and the others get nothing more.

A withdrawn claim is never served, so it needs no intent. Claims are still deleted when their leases end, so withdrawals need not outlast deadlines either.

A read that omits a dormant claim does not vouch for that key. So a copy with a stale deadline gives at worst `UNAVAILABLE`, and the coverage of records need not wait for the [copy of the filter](key-filter.md). The model checks the stricter rule, in which it does. My first version voided the whole reply. Any provider can make its own claim dormant, and so could have denied absence to every key under a reader's prefix. Now only the fingerprint is left out, and over 4 truncate the reply.

The model now has dormant claims, their revival, withdrawals that last one lifetime, and the K below. Its default run, of 520 schedules, has no violation, and each mutation still fails.

## K is 2.5 H

The design had K = 2H and expected `TestRecordsAreRenewedOnEverySurvivorOfAnOutage` to pass narrowly. It failed: its records must last 188 s after their announce, and 2H is 174 s there. The deeper fault is that a daily refresh leaves only 1.25 H to 2H at the start of an outage, where the design promised about four days.

| | Outage that every record survives | Entries of a full server |
|---|---|---|
| K = 2H | 61 h | 2.0 million |
| K = 2.5 H (chosen) | 86 h | 2.3 million |
| Restarted servers acknowledge refreshes without coordinators | no limit | 2.0 million |

The entry counts are estimates. The third option needs durable fences and a durable settled state, and lets one undetected backup complete a quorum. I did not build it.

## Who refreshes

I planned ranks: the closest replica refreshes first, and each further one an hour later. None are needed. Each holder sweeps at its own random times, and the first to find a key due tells the others the new deadline. Two refresh the same key only if their pages overlap within a round trip. A random delay of up to one sweep interval divides a bulk announce among its holders.

With 3,000 keys on 30 simulated servers, each key was refreshed 4.7 times in 3 H, so no refresh was duplicated to a visible degree. One costs 11.8 B a replica, with the confirmation and the replies. For 665,000 keys that is about 7 MB a day.

**That test hid a cost.** Its keys came from one call. With keys of all ages, nearly every sweep of every holder finds a few that are due, and sends 30 to 45 requests for them: 547,000 calls in `faults.json`, whose H is 77 s. A page with fewer than 1,024 due keys now adds the oldest others, so the keys of a small store share one deadline. Each page draws its due age, instead of each key. The same scenario then made 81,000 calls (simulated, one run). One refresh of each region in H/2 would be about 10,000. The rest was not traced; holders that share only part of their keys, and retries during splits, both add some.

A request that shows a short deadline starts a sweep within a renewal interval, and so does a revision that changes K. Without the latter, the first renewal after a raised lifetime resent the catalog.

## The latency of one announce

The announces of `lookup.json` (600 ids, 1,000 servers, worldwide delays), in the simulator, seed 1, in ms:

| | New provider: p50, p90, p99 | Old provider |
|---|---|---|
| without intents (`b8a0a0cb`) | 400, 541, 592 | 435, 578, 759 |
| an authenticated intent | 488, 727, 817 | 517, 779, 966 |
| an anonymous intent in the first packet, beside the handshake (chosen) | 401, 543, 595 | 432, 630, 749 |

A provider meets most replicas for the first time, so an announce was a handshake and a `Store`. The intent now takes the place of the wait for that handshake. With existing sessions it does add a round trip, to the 11th fastest replica.

On real sockets, with 250 servers, 80 providers and 300 ids on 3 cores, two alternating runs of each commit gave:

| | All: p50; p99 | New provider: p99 | Old provider: p99 |
|---|---|---|---|
| `9970e67` | 427–435; 913–932 | 700–702 | 1,130–1,138 |
| `991fdd17` | 437–460; 797–877 | 716–723 | 912–1,143 |

Each p99 rests on 1 to 3 announces. The whole of `lookup.json` saturated those cores, and was not timed.

The price is a key agreement more at each end for each new replica, and the first request that writes without a validated address. It is harmless to repeat, has at most 16 keys, and has its own limit of 64 requests in progress. A provider that is refused repeats it with authentication. With forged addresses, it lets anyone fill a server's filter without meeting a subnet's rate limit.

## Bulk announces

An intent adds about 6 B to a copy of 118 B. Its cost is in requests instead: in `scale.json` most pairs of a provider and a server exchange one `Store`, so intents doubled the calls of announces. Under saturation half of them timed out, and the share of `STORED` fell from 97% to 59–76%. Four changes followed:

| Change | Reason |
|---|---|
| Only the 13 nearest replicas are asked at first | The others get their entries with the `Store`. They are asked once the first are overdue. |
| The intent asks for the grant | An idle server needs no `Reserve`. |
| Three request timeouts instead of one | A quorum needs all its replies in one attempt, so a timeout discards the others' work. |
| Only late requests halve the pages | At first every failure did, which multiplied the requests of an overloaded network by up to 16. |

On 270 servers with that scenario's announces, one run each, the first two took the intents from 16,576 to 13,668 calls and the `Reserve`s from 6,159 to 3,016, for about 16,000 `Store`s. The last two were not measured under saturation. My runs of throughput shared their cores with builds, so I have no figure for what the intent round alone costs there.

All acknowledgements of one deadline must answer requests that were sent within L, because a restarted server withholds its filter coverage only for that long. So an intent is divided into pages that the link and `max_announce_rate` can send in that time.

## What the tests found

- A page of a renewal waited for its intent behind a long transfer, and other records lapsed. The intent now ends at the transfer's deadline too.
- Requests for a keyspace that the policy had dropped were charged to the rate although they were never sent. That was so before, and an intent only moved the pause of 60 s into a test's window.
- Two tests of a returning server assumed equal stores, and failed on 6 of 12 seeds before this change. A successor's late copy was still pending.
- A write of leases alone refused the receipt of a server with a short deadline, but still marked that server as settled, so its retry counted it. That shares its cause and its fix with [bug 307](bug-307-uncompared-records-were-confirmed.md).
- The conversion window grew on its first sample, which cannot show a queue. I first blamed the hedges, and a change to them altered nothing.
- Two of my tests passed without their rule, because some holder's periodic sweep did the work. The mutations showed that.
- In 8 servers, 3 that are cut off pass a listing check, but confirm no intent. They now take only records whose keys have a deadline.
