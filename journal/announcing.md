# The sweep, renewal and flow control

Problem: announces went out in chunks of 16,384 ids in input order, one request at a time per server. A renewal took pages of 4,096 ids, read every entry on the server, ran on every start, and made an old provider resend all claims through three bridges. The catalog stored each claim three times.

Unless noted, figures are single runs of `wayfern-lab compare` with wide-area delays and 1% loss, on a machine that was busy with other work. Most changes landed together in 8fda1e3, so I can give a gain by itself only where a row says so.

## Renewal

`Extend` replaced the renewal mode of `Reconcile`. A digest for each cell instead of one for each server lets the provider confirm a record without a server that is catching up, and resend one cell instead of bisecting. It also made the audit possible: digests of disjoint cells add up, so an old provider can check a keyspace whose positions it cannot compute.

Wrong guess: I reasoned that a claim at a wrong position needs both a faulty server and the loss of the true copies. A review found the case without any loss. In serve-both there are no true copies yet, so one server could plant all claims, pass the first audit, and keep them from ever being bridged (`TestMisplacedClaimsDoNotPassAnAudit`). Since 61673f4 an audit counts only after a pass through the bridges. Bridges could return the positions for the provider to keep, which would remove the special case at 32 B an id; I did not build that.

Other mistakes that tests or the comparison found:

| Mistake | Effect | Fix |
|---|---|---|
| An expiry was reused for 1/100 of the lifetime | with a 20 s interval, renewals repeated the old expiry | 1/48 of the interval |
| A restart delayed every cursor, and the first page was part of a region | 60 providers peaked at 2.07 times the mean; that test also had too few events for its bound | delay only overdue pages; skip the partial page |
| An audit ran during the first announce | it took the ids for lost and resent all | wait while many are pending |
| A new keyspace assumed a full lifetime | after a missed migration, lapsed records came back over 22 hours | inherit the earliest expiry |
| One key beyond its quota refused its whole request | the other ids were never stored | bisect that request |

## Flow control

| Version | 20,000 ids on 100 servers |
|---|---|
| one request at a time per server, late after a fixed delay (f249743) | 25 s |
| four at a time, late after two round trips to that server (41216d4) | 6.5 s |

A late request at first left the window, so that silent servers could not fill it. That set a floor of about 840 kB/s, and a 500 kB/s link queued 3.7 s. It now leaves once a later request has its reply, which shows that it has left the link.

A transfer used to stop at each new view, and start again from its first record. It now finishes, and the next attempt confirms it with digests. That is from reading; I did not measure it.

Coding a batch's provider once (ea37db0) took a first announce from 6,409 to 4,777 B an id. The two runs had 100 and 1,000 servers.

## Single announces

p50 / p99 in ms, for `lookup.json` in the simulator, seeds 1 and 2:

| | New provider | Old provider |
|---|---|---|
| the three bridges closest to the key | 226/335, 224/371 | 492/811, 461/1,126 |
| the three nearest of the key's 20 replicas (449f614) | 223/336, 225/371 | 310/576, 286/817 |

On real sockets, seed 1 gave 618/1,156 and 1,193/1,972 before, and 232/388 and 341/1,275 at ba5f3ac. That includes gains in the transport and the walk. My part was to return at the quorum instead of a hedge delay later. The three nearest servers of all would be faster still, but one operator could then be all three for every key of a provider.

## The catalog

It stores no signatures, which makes it 155 B an id instead of an estimated 530, and costs a second signature (25 µs) for the second keyspace. With a 128 MiB block cache and pages of 65,536 signed records, 2 million ids peaked at 486 MiB. Half of each gave 375 MiB, even with the cache on the Go heap.

Peak memory still rises from 381 MiB at 5 million ids to 461 MiB at 50 million. Four sets of one bit an id account for about 50 MiB of that, with the collector's headroom. Run-length sets would remove two of them.

## On 1,000 servers

One run of `announce.json --ids 500000` on 12 saturated cores, just after 61673f4:

| Stage | Bytes an id | CPU | Other |
|---|---|---|---|
| first announce | 4,780 | 25.8 µs a copy | 305,000 copies/s; lookup p99 twice that of calm |
| unchanged renewal | 3.8 | 35 µs an id | |
| 1% withdrawn and 1% added | 132 | 177 µs an id | |
| first bridged announce, 10,000 ids | 26,100 | 13.9 ms an id | |
| its renewal | below the noise of upkeep | 317 µs an id | 71 B and 187 µs with 2,000 ids on 100 servers |

## Still open

An old provider's single announce misses 700 ms at p99. Asking a fourth bridge sooner should help, but it adds load exactly when bridges are slow, so I left it.

Small providers miss their targets: 19 kB and 23 ms an id for a renewal after a restart, against 13 kB and 10 ms. With 100 ids on 1,000 servers, nearly every copy is a first contact with its own key agreement, signature checks and fsync. One request for both keyspaces would save about a third of them.
