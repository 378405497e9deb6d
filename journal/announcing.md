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

Peak memory then rose from 381 MiB at 5 million ids to 461 MiB at 50 million. Four sets had one bit an id. Two hold runs, so a full block is now shared. The other two filled in random order, so a pass now counts what it confirmed and lists only failures. The price is that an id withdrawn in mid-sweep is subtracted once for each keyspace.

That gave 363 and 427 MiB, and 381 MiB at 20 million: less of a gain than I expected. Heap profiles show nothing that follows the number of ids. The block cache is full at 50 million (63 against 52 MB), and the peak is the highest of many more collections.

## On 1,000 servers

One run of `announce.json --ids 500000` on 12 saturated cores, just after 61673f4:

| Stage | Bytes an id | CPU | Other |
|---|---|---|---|
| first announce | 4,780 | 25.8 µs a copy | 305,000 copies/s; lookup p99 twice that of calm |
| unchanged renewal | 3.8 | 35 µs an id | |
| 1% withdrawn and 1% added | 132 | 177 µs an id | |
| first bridged announce, 10,000 ids | 26,100 | 13.9 ms an id | |
| its renewal | below the noise of upkeep | 317 µs an id | 71 B and 187 µs with 2,000 ids on 100 servers |

## The pace of a first million

It took 119 s on an idle machine, with 9 of 32 cores busy. I logged the window every 3 s. With 4 requests in flight to a server, the window often had nothing waiting, and the rate moved between 25 and 60 MB/s: a page lasts as long as its most distant quorum member, and a request of 56 kB takes two round trips. With 8, requests waited for the window and 16 cores were saturated at 60 MB/s. 16, or requests of 31 kB, gave no more there. Signing also got 4 workers a page instead of 2; I did not measure that apart.

| Three runs at f1927bf, idle machine | Time | Copies/s | CPU a copy | Lookup p99 before, during, after |
|---|---|---|---|---|
| 1, with 159 s of CPU wait on the host | 93.8 s | 426,000 | 32.3 µs | 143, 153, 143 ms |
| 2 | 83.1 s | 481,000 | 27.9 µs | 143, 148, 143 ms |
| 3 | 83.1 s | 482,000 | 28.2 µs | 143, 154, 143 ms |

The 119 s and 26.6 µs are one earlier run, not an alternating one. The earlier p99 ratio of 1.33 came from 600 calm lookups with a p99 of 88 ms; two runs on a busy machine had 144 and 158 ms. The calm window is now twice as long, and I claim no gain in latency.

CPU a copy was then just at its target. Presizing decoded lists and reusing the buffers of verification took a holder from 2,120 to 1,295 B allocated a copy, and `BenchmarkIngest` from 10.6-11.3 to 9.8-10.9 µs, which is within the noise of that busy machine.

What remains: 12 s to fill the catalog before the first request, and about 10 µs a packet on the provider's socket, since the lab's sockets have no segmentation offload.

## Small providers

100 ids make 4,000 copies, which is about 1,550 requests to 970 servers. None uses QUIC, which was the first guess.

| Change | Bytes an id |
|---|---|
| before | 13,600 to 14,000 |
| each view from one server instead of a race, and the first entry coded relative to its lease | 11,500 to 11,700 |

The second is 39 B a request, so about 600 B an id; the rest is the first. A provider takes about a third longer.

CPU an id is 7.4 to 9.7 ms with the stores in tmpfs, and 20 to 22 ms on ext4, against a target of 10.6. So fsyncs, with the thread switches around them, take 11 to 13 ms, more than the target by themselves. In tmpfs, a fifth is the check of claims and leases, 15% key agreement and its proof, and 13% the store.

| Option | Verdict |
|---|---|
| Write the log into zeroed blocks | Tried on plain files: 142 against 157 µs of CPU for an fsync. Not built. |
| One request for both keyspaces | Not built. It would still make two fsyncs, and save an estimated 11 to 15%. |
| Acknowledge without an fsync, as kad-dht does | It would meet the target and break promise 1. |

### 10,000 providers

`small-providers.json` runs them in waves of 500. Its one run, at 1456ae6, did not finish. It had 12 cores that other jobs used too, and its stores in tmpfs.

| Providers | Bytes an id | CPU an id | Unconfirmed |
|---|---|---|---|
| 1 to 3,500 | 12,500 to 14,000 | 10.0 to 12.9 ms | 0 |
| to 4,500 | 13,600, 13,800 | 12.8, 13.7 ms | 0 |
| to 5,000 | 17,600 | 16.3 ms | 0 |

The eleventh wave had not ended after 17 minutes. The cores were saturated, and the workers had 92 GB, or 92 MB a server, which nearly filled the machine. Another job had taken a third of the cores just before, and the first repair rounds had begun. A stack dump showed providers' retries (`Extend`) and reconciliation waiting for the stores' locks. So the overload sustained itself; I do not know whether an idle machine would enter it.

## Full keys

Bisecting a refused batch took up to two requests an entry. The refusal now lists the full keys, and the rest is sent once more. Storing the rest at once would save that request, but repair and handoff rely on a `Store` being all or nothing.

## First announce (from docs/announcing.md at `25fbb84`)

A single announce takes one round trip to the replicas, after a walk if the region's view is unknown. Up to 64 run at once, and calls that have to wait are sent together. A write of more than 16 ids asks one server at a time for each view, instead of racing several. Holders rank a key's providers by expiry, so each call gets a new lease, up to 8 at once and then one in 1/4,096 of the re-announce interval (19 s). Calls in between share the last. That lease covers unused serials, which gives life to no other content, because a record needs a signed claim too.

A stream goes to the catalog first. When it ends, or delivers fewer than 1,024 ids in half a second, the provider **sweeps** the new ids by position. A **page** is those of one region, up to 32,768, so each server usually gets one batch. Ids that were provided before are renewed instead. Memory does not depend on the number of ids, apart from up to a bit each for ids that fail or were provided before.

### Flow control

| Limit | Value |
|---|---|
| request | a sixteenth of the window, from 8 to 56 kB, which needs no QUIC connection |
| in flight for a page and a server | 1 request, doubling with each reply up to 16 |
| in flight in a keyspace | 4 pages, and no new one beyond 65,536 ids |
| in flight in all | a window of 64 KiB to 32 MiB |
| rate | `max_announce_rate`, if set |

A request above 2 kB waits for the window, and then follows a small `Reserve`, which costs one round trip and does two jobs.

- **Links.** Its round trip shows the queues on the way. The window shrinks when that is 10 ms above the server's recent lowest, plus an allowance for jitter, and grows otherwise. For a server that was never measured the limit is 350 ms.
- **Servers.** A server grants as many entries as keep a write's time there near 250 ms, and tells other writers when to ask again. While a `Reserve` waits over 10 ms for a core, it grants one write at a time and pauses between them, which keeps reads fast. The oldest write goes first, so quorums complete one after the other. A write that no server has served for its timeout ends `UNCONFIRMED`.

A refusal as busy is retried with exponential backoff. `Extend` has its own lane and its own limit, so new records cannot keep renewals out.

## Few upgraded servers (from docs/announcing.md at `25fbb84`)

In serve-both, v2 is best effort. A server whose quota is full refuses the first request of a page and gets no more of it. The provider reports `STORED` from v1, keeps no backlog for v2, and tries again when its cursor returns.

```sh
CGO_ENABLED=0 go test ./test/e2e -run '^$' -bench SparseKeyspace -benchtime 1x
```

This starts 160 server processes, 8 of them upgraded, with `max_entries` at 1 million. Three upgraded providers announce 1.5 million ids, so each upgraded server is offered 8 times its share of v1 and half as much again as its quota. After a minute of repair, it fails unless all ids are `STORED`, v1 has 20 copies of each on average, every server is ready, and old and new readers find a sample of 1,000. These are the worst servers of one run on 16 cores, with the data in tmpfs:

| Server | Entries | Peak RSS | Data directory |
|---|---|---|---|
| old | 187,500 on average | 90 MB | 54 MB |
| upgraded | as many, and 999,580 to 1 million in v2 | 106 MB | 228 MB |

The default quota of 16 million entries needs about 3.6 GB of disk for each keyspace. Lower it on a smaller disk.

## A provider's cost (from docs/announcing.md at `25fbb84`)

```sh
CGO_ENABLED=0 go test ./internal/node -run '^$' -bench ProvideStream -benchtime 1x -timeout 0 -ids 5000000
```

This streams ids into a catalog on disk, signs them and batches them for both keyspaces of 8 servers, with each `Store` acknowledged instead of sent. Peak memory includes the 8 idle servers. Each row is one run of commit `8363015` on a shared 32-core AMD EPYC virtual machine, with the catalog in tmpfs, so the CPU time is more reliable than the wall time.

| Ids | Peak RSS | CPU an id | Wall time | Catalog |
|---|---|---|---|---|
| 5 million | 363 MiB | 80 µs | 1.4 min | 0.8 GB |
| 50 million | 427 MiB | 94 µs | 22 min | 7.7 GB |

The live heap during the sweep is 130 to 155 MiB and 140 to 175 MiB, and the collector lets it double. It consists of the catalog's cache, the pages and the window, which all have fixed limits. A longer run comes closer to them.

performance.md has the cost to the whole network.
