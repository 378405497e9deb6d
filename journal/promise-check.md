# Independent check of the promises

A model that wrote none of Wayfern listed the promises of the design and the manual, recorded what clients of real processes sent and received, and judged the record with its own script, which shares no code with the lab and is not in the repository. The build was `15db5d2`.

No run had a wrong answer, or a `NOT_FOUND` before a confirmed expiry. One of two runs on that build collapsed under overload, and records lapsed because their renewals failed.

## Method

A development network of 48 servers, 24 clients and 3 coordinators ran on 8 shared cores for 410 s, with a record lifetime of 40 s. Seven old and new readers made 110 open-loop lookups/s, through `/api/v1`, Delegated Routing (JSON and NDJSON) and both command lines. Three providers made 9 single announces/s, each followed at once by two lookups. Half also had lookups running before the announce, and 3% had four loops of them. Five lists had 1,500 to 20,000 ids, and the provider was killed during four. Of 39,069 ids, 16,834 were withdrawn at random. There were 67,530 lookups.

| Phase | Faults |
|---|---|
| serve-both | 10 servers return with stale disks; 24 are paused; all coordinators are killed and one is wiped |
| prefer-new | the leader is killed while 5 servers are wiped; an old and a new provider are killed |
| new-only, with one old provider and reader | 10 stale disks; the leader and 8 servers are paused; 12 servers are killed |
| prefer-new, then serve-both | 4 clients and 20 servers are downgraded; every process is killed |

Three smaller runs covered a key with 108 providers, which reaches the hot-key cache, and 18 of 20 holders that return stale or wiped while the other two are paused. With 2% of the outcomes in a rehearsal's record corrupted, every lookup check that existed then reported failures.

## Results

| Promise | Checks | Failed |
|---|---|---|
| `STORED` has 15 holders; in each required keyspace | 3,702; 564 | 0 |
| No `NOT_FOUND` before the confirmed expiry; in a list's first lifetime | 18,758; 1,915 | 0 |
| Found right after `STORED`; amid loops of lookups of that key | 6,985; 1,212 | 0 |
| Renewed for up to 10 lifetimes: new provider; old; upgraded and downgraded | 4,474; 3,623; 4,717 | 0, but see the collapse |
| No lapse before the status's earliest expiry | 19,177 | 0 |
| Saved ids are announced after the provider is killed | 2,299 | 0 |
| Right provider and address; unexpired; absent content is not found | 44,411; 35,462; 8,875 | 0 |
| A withdrawn id is not extended; has lapsed after one lifetime | 8,012; 7,935 | 0 |
| A withdrawn id is found until the status's expiry; until one seen by that reader version under that policy | 5,204; 4,625 | 0 |
| A withdrawn id is found until the latest expiry that any reader saw | 7,145 | **31** |
| Stored in new-only, found by an old reader after the step back; withdrawn before the step | 70; 61 | 0 |
| An old reader is refused in new-only; not otherwise; a new one never | 1,622; 28,995; 34,338 | 0 |
| Status codes; `Cache-Control`; exit codes of `find` | 53,686; 12,684; 525 | 0 |
| Hot key: unexpired; found; lapses | 3,289; 1,109; 435 | 0 |
| 18 stale or wiped holders: no `NOT_FOUND`; found afterwards | 1,200; 800 | 0 |
| No multihash in v2 stores or logs (the v1 stores had 240 matches) | 24 ids | 0 |
| 99.9% outside faults: announces | 1,533 | 0 |
| 99.9% outside faults: lookups | 31,679 | **103** (99.67%) |

- **The 31.** Each keyspace has its own renewal cursor, so a withdrawn record has a last expiry in each. In the rehearsal, a new reader saw one that was 12 s later than the one in v1. The manual spoke of one expiry, and now says this. The check for one reader version and policy was added after these failures.
- **The 103.** A fault counted as lasting 5 s beyond its end. All 103 were `UNAVAILABLE`, and began 5 to 8.6 s after half of the servers resumed. With an allowance of 10 s there is none.

## The collapse

The first run on `15db5d2` had the same workload, and shared its cores and disk with large unrelated runs. From the pause of the leader and 8 servers in new-only, the coordinators kept losing their leader and most announces failed. It had not recovered when it was stopped about six minutes later, some 60 s after the other runs had left its cores.

Renewals failed for longer than the lifetime, so 1,029 lookups got `NOT_FOUND` for ids that were still provided. None came before a confirmed expiry or the status's earliest expiry, and for 1,010 the provider's last status was "at risk". The run never reached serve-both again. The table is from its unchanged repeat; a rehearsal at `2fbafdc` passed too.

At the end the network alone filled its 8 cores, and an fsync on the machine took 1.2 s, against 1 ms once the network was killed. In 5 s profiles of three servers, `leaseReader.findLease` had 7 to 39% of the CPU and `computeDigest` 22 to 25%. One likely loop, not proven, and since removed (`store-layout.md`): the lease cache admitted no row of a provider while one of its writes awaited an fsync, so slow fsyncs made reads decode fragmented leases again. The workload also reaches 8 cores during a step back in a healthy run, so it has no headroom.

## Not tested

Real partitions, packet loss, power loss, clock skew, full disks, forged records, pacing, multihashes on the wire, address changes, `PUT /routing/v1/providers`, address records, more than two regions and production timers. The API does not show whether a renewal went by digest, audit or bridge, only that the record stayed alive.

A `provide --from-file` whose peer is killed exits with code 1, not 4; the manual allows either reading.
