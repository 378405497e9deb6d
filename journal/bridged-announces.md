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
