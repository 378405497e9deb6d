# An old provider's announce through bridges

## The tail of a single announce

Problem: in `lookup.json` its p99 was 1.9 to 2.9 s, and 4.7 s in the crash scenario, with a p50 of 0.33 s. The target is about 0.9 s.

I logged when each bridge was asked and when it answered, for 735 announces on 1,000 real servers. The p95 was 583 ms and the p99 915 ms; six took 1.2 to 2.2 s.

| Cause | Seen as |
|---|---|
| A crashed bridge, still listed in the provider's view, was replaced after 8 hedge delays | 3 of the 6: the fourth bridge was asked at 1.4 to 2.0 s, and answered within 0.6 s |
| The result was the slowest of three, each with a walk and a write of its own | the other 3, and most above 700 ms: one bridge was 300 ms or more behind the others |

The second is probably a lost packet on a first contact, which waits 350 ms; I did not trace inside the bridges. QUIC was a wrong guess: these calls fit in datagrams. `lookup.json` has about 150 such announces, so its p99 is the second slowest, and two that meet a crashed bridge decide it.

Each row is 2,410 announces in the simulator, with the network of `lookup.json` and seed 1:

| Version | p50 / p99, ms |
|---|---|
| three bridges, a fourth after 8 hedge delays | 278 / 690 |
| also a fourth when two have succeeded and half their time has passed again | 278 / 636 |
| four bridges from the start | 260 / 530 |
| **both** | 261 / 530 |

On real sockets, the 735 announces above went from 312 / 976 to 287 / 569 ms, one run each; other changes to routing and the transport landed in between.

The spare bridge costs a third more v2 writes for a single announce, so only calls of up to 16 ids have it. The early replacement adds nothing at this p99, but it handles two silent bridges, bulk batches and bridged reads. Three bridges must still confirm.

## One write and two checks

Each of three bridges sent every record to every holder, with a credential of over 2 kB in each request. The initial design has one bridge write and the other two see the record there.

`Check` lists positions and serials, and needs no credential, since a read shows as much. A holder acknowledges it under the rules of a `Store`, and only if each record has at least the new expiry. A bridge writes to a holder that refuses, so a first bridge that lies costs only bytes.

20,000 ids on 1,000 servers, one run each, side by side on a busy machine and in tmpfs:

| Version | Bytes an id | CPU an id | Time |
|---|---|---|---|
| three writes, 2 batches at once | 22,700 | 3.6 ms | 18.6 s |
| one write and two checks, 4 batches at once | 11,900 | 2.8 ms | 11.5 s |

The second build also had other changes to the codec and the transport, so the CPU gain is not all from this one. A single announce keeps its parallel writes, because checks would double its latency.

Not built: the two other bridges only compute a digest, and the provider compares it with an audit. That needs no request per batch, but nothing would be `STORED` until the whole sweep has ended.

## A large old provider

Problem: beyond 64 regions an old provider sent batches of 16 ids, each record cost three bridges a walk, and nearly every copy took a request of its own. The largest production provider needs 3,300 ids/s. The two sections above describe that design, which is gone.

| Design | Commit | Idea |
|---|---|---|
| A: bridges sort | `ace5273` | Batches of up to 16,384 ids. A bridge walks to all regions in parallel and writes 32 at a time; two more check. Renewal stays an audit. |
| **B: bridges convert** | `6e368ff` | Three bridges return each id's position and opaque entry. The catalog keeps them in v2 order, and the provider writes and renews as a new one does. |

`TestOldProviderCostsAboutAsMuchAsANewOne` on 4,200 simulated servers, with cold view caches, round trips of 20 to 260 ms, both keyspaces required, and message bytes. Each cell is one deterministic run. The bytes of the old design and of A omit the bridges' walks, which favours them.

| Ids | | New provider | Old design | A | B |
|---|---|---|---|---|---|
| 65,536 | first announce | 23.7 s, 4,463 B an id | not run | 21.2 s, 6,935 B | 20.9 s, 4,750 B |
| | renewal after 10% withdrawals | 7.1 s, 231 B | | 43.6 s, 908 B | 7.2 s, 231 B |
| 8,192 | first announce | 23.8 s, 4,653 B | 152.9 s, 86,538 B | 21.3 s, 7,639 B | 21.1 s, 5,285 B |
| | renewal | 7.0 s, 571 B | 33.6 s, 1,199 B | 42.6 s, 1,288 B | 7.1 s, 566 B |
| 1,150 | first announce | 21.8 s, 6,149 B | not run | 21.6 s, 14,351 B | 21.2 s, 7,025 B |
| | renewal | 6.9 s, 1,930 B | | 42.1 s, 2,804 B | 7.0 s, 1,931 B |

A first announce here is bound by the provider's walks, one region at a time, so its duration says little about throughput. On real sockets, with 100 servers and 6 saturated cores, B stored 20,000 ids at 5,100 to 5,500 ids/s, and at 4,400 to 4,700 with [back-pressure](write-back-pressure.md).

Wrong guess: I expected A to fail the first announce. Without parallel walks it did: a cold bridge took longer than the 15 s timeout, and none of 8,192 ids was stored. With them it met both limits.

### Projection to 60,000 servers

Neither design ran at that size. What changes is the records per server in one batch.

- A's batch is bounded by a message, whatever the catalog. 16,384 ids on 60,000 servers are as sparse as the row of 1,150 ids, so A stays at about 14,400 B an id where a large new provider pays 4,460: 3.2 times, before the bridges' walks to 2,100 regions. Its audit sends every serial range to every server, so its cost an id grows with the servers.
- B sends the requests of a new provider, plus about 290 B an id for the conversion. That does not depend on the servers: 1.07 times for a large catalog, and at most 1.15 in the table.

B also deletes the audit, `Check`, the blind digest and the retries of a bridge inside those of the provider. Its costs: two more catalog rows an id, and trust that lasts. Three colluding bridges could already lose a batch, but now their wrong positions stay in the catalog. The bridges are therefore drawn at random, and change after 131,072 ids.

### Filling v2 on a phase step

A page that resends records was what is due in one second, but takes three round trips after its spread. By calculation the cursor would then fall behind at 3,300 ids/s, for new providers too. A page now also takes what became due while the last one ran.

## Old providers (from docs/announcing.md at `25fbb84`)

An old provider cannot compute v2 positions, so it has bridges **convert** its ids: for each multihash they return the position and the opaque key and tag of the entry. It then announces and renews in v2 exactly as a new provider does.

A conversion counts once three bridges have returned the same. It costs about 290 B an id in all. A call of up to 16 ids asks four bridges, so that a crashed one costs no time. The catalog keeps the conversions, in the order of v2, so renewals need no bridge. When v2 becomes required, the provider converts its whole catalog, and then fills v2 over one interval.

```sh
go test ./test/sim/migration -run OldProviderCosts -v -timeout 0 -cost-servers 4200 -cost-ids 65536
```

| 4,200 simulated servers, cold caches | New provider | Old provider |
|---|---|---|
| first announce of 65,536 ids; bytes include one renewal | 23.6 s, 4,560 B an id | 23.8 s, 4,840 B an id |
| renewal after 10% random withdrawals | 7.2 s, 232 B an id | 7.4 s, 232 B an id |

## Timeouts on a full link

Each request that timed out was replaced by one to another bridge. On a full link all of a batch's requests time out, so that doubled the queue: after a link had slowed to 16 kB/s, no batch was converted for 236 s. A batch of a large job now ends at the first timeout if none of its 3 or more requests has had a reply, and the window then shrinks. `TestOldProviderConvertsAListAfterItsLinkSlowsDown` and `TestOldProviderConvertsAListOverASlowLink` had passed by their schedules; each failed in one case without this rule.
