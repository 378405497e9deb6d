# Reconciliation whose cost follows the difference

Problem: under 120 announces and 300 lookups a second, 60 servers never recovered from a split while the load lasted (`overload.md`). Two rounds of local fixes had failed. Counting messages showed the root. Ten servers that return with 4,000 records each and lack about 170 made the network send **325,263 records and 52.6 MB to store 2,825**. A difference of one record listed its whole leaf of 32, with signatures and leases, from each of 20 to 40 sources, and again for the handoff. Once 3% of the records differ, that is the whole store. `TestCatchUpUnderWritesMovesOnlyTheDifference` is that case.

## Options

| Option | Verdict |
|---|---|
| Reconcile claims apart from leases | Not built. Two servers share only part of their keys, and a lease has no position, so their lease sets differ even when every shared record is equal. Anchoring a lease at its entries is the present design. |
| A write sequence per store, and cursors per source | Not built. Each of 19 sources would list every write, so idle repair would cost 19 fingerprints per write, and it adds durable state that must survive a rollback. |
| Rateless IBLT | Not built. Encoding is a pass over the range for each pair of servers, which cached range sums avoid. |
| Every record's hash in memory | Only up to 4 MiB per store. All of 1.33 million would take 42 MB. |
| **The initiator bisects, and lists fingerprints** | Chosen. The responder is stateless and sends only what the list lacks. It cannot prolong a session, because it no longer chooses ranges. |

A list carries each expiry. Without it, a source that missed a renewal would send all its records. I considered sending only the lease for a listed record with an earlier expiry. The entry could then expire at the copier between the list and the lease, and the copy would claim coverage without it. So the whole record travels; the first page brings the lease, which makes the other ranges equal.

## What each change gained

| Change | Measured on | Before | After |
|---|---|---|---|
| Fingerprint lists, sources in parallel behind a download queue (b0602f8) | that test | 325,263 records, 52.6 MB | 1,677 records, 6.0 MB |
| A handoff compares with 3 successors and probes the rest; views and credentials only on demand (6c5e4c9, 23c3da3) | that test | 6.0 MB | 2.0 MB |
| The first two together | 30% churn for an hour, 30,000 records | 2.56 times the bytes of the moved copies | 1.09 times |
| Views and credentials on demand, handoffs that survive a view change | bytes of `Reconcile` in a simulated quarter of `simulated-faults.json`, 70 s | 192 MB | 83 MB |
| Handoff backoff; repair stays in the region unless the lease is lost | the same | 83 MB | 60 MB |
| One renewal for both keyspaces, every 2.9 s instead of 2.4 s | renewals in the same | 19,905 | 11,306 |

Repair first compares each key with two random neighbours, and with all only after a difference. I did not measure that alone.

## Wrong guesses

- **One download at a time, always.** It made each record travel once in the simulator, where CPU is free. On real machines every source has a few records that are still on their way to the copier, so every round of every session took its turn: 236 requests in 15 s locally, and 80 s to catch up after one split on separate machines (run 4 in `separate-machines.md`).
- **No queue below 32 records.** That removed the delay, but each of 25 sources could then send the same 31. Now sessions share the queue while they lack at most 64 records together.
- **Summaries are cheap once cached.** They were 27% of all CPU after a heal. A write is applied by every reader until it has ended, and a request makes up to 256 calls, so each call scanned the leaves of every unfinished write again. A request now applies them once. This and the previous change went into run 5 together, along with other work on announces.
- **Handoff digests match.** They covered every key outside the server's own, where successors have far more records, so they never did. Former keys now go apart from stray records.
- **Six cores reproduce the collapse.** They were saturated before the first fault, which shows nothing about recovery. Twelve cores showed the slow catch-up.

## Still open

`catch-up-at-size.md` continues with full stores.

- Upkeep in `upkeep.json` is 348 B/s per server, against a goal of 200, in one run on a busy machine at 61673f4. Repair is 1.5 B/s of payload on top of that. I did not measure the renewals' share; one renewal of about 200 B every 2.9 s would be 70 B/s.
- Each lease renewal still has one fsync per keyspace. Skipping it for an unchanged store would delay the detection of a full disk, and gains nothing at 17 writes a second.
- `shrink.go` keeps its own loop. It counts members instead of covering epochs, so it shares only the session with catch-up.

## Reconciliation, repair and handoff (from docs/protocol.md at `be4638e`)

A **session** compares the records of two servers in some keys by count and hash. The hash includes each expiry, so leases are repaired with claims.

1. The initiator sends the digests of ranges, and the responder returns its own for those that differ.
2. The initiator splits such a range into up to 16 parts. It **lists** the range instead if it has at most 24 records there, or if both have at most 1,024 and the counts differ by a 24th. A listed record takes about 12 bytes: a salted fingerprint and its expiry.
3. The responder answers a list with the records that the list lacks or has with an earlier expiry, 512 to a reply, and with a bitmap of those that the responder needs.

The initiator chooses every range and visits it once, so a session ends whatever the responder says. A truncated reply must be a full page of valid records in ascending order. A server's sessions take turns to download, unless they lack about 32 records or fewer together, so later ones find their ranges equal. Long lists take turns too, about three at a time. A session gives way after a request timeout, or after half of one without a reply. No session pushes the keys that the responder has yet to copy.

| Task | When | With whom |
|---|---|---|
| repair | every repair interval; without a lease, also when a neighbour changes | two random replicas for each key, and all if those differ. After a tenth of the interval without a lease or with a dead member, also the closest live servers, so repair needs no coordinator |
| spread | at once after a removal | two random replicas for each key of the removed server, so every surviving record is on 3 holders again. A replica that has yet to copy only pushes |
| handoff | once the view has been unchanged for L, with backoff while records remain | for former keys, 3 replicas, once all 20 have caught up. For a record of other keys, F+1 replicas, and all if those lack it; then it deletes |
| leave | on a graceful stop or before a downgrade | the replicas. A stop waits until F+4 of them have caught up. A downgrade makes its successors copy at once, and waits for an absence quorum |

### Late copies

A new server copies at once, and so does a returning one. The successor of a removed server waits, so a restart or a short split moves only the writes that it missed. The delay runs from its promotion, whatever views follow, and depends on how many replicas of the view before are still listed:

| Former replicas still listed | The copy starts after | By default |
|---|---|---|
| 17 or more | 0.45 to 0.6 of the repair interval | 4.5 to 6 min |
| F+4 to 16 | 0.075 to 0.1 of it | 45 to 60 s |
| F+3 or fewer | no delay, and without pacing | |

A server that waits is ready. A copy pauses between pages for the share of the time in which it or its source has reads or writes in progress, and keeps at least a quarter of its rate.

After a handoff, a displaced holder **retains** its records, since it is the likeliest successor of the newcomer. It does not cover them, and sessions skip them until it copies those keys again, except where a write has arrived since. It deletes them when its store passes half of an entry quota, when a write fails, or when they are more than twice its other records. A holder that lacks space makes its successors copy at once.

One simulated run with 50 servers of 33,000 entries, default timers and 30% churn an hour:

    go test ./test/sim/recovery -run BytesMoved -v -timeout 0 -movement-servers 50

| Condition | Cost |
|---|---|
| Steady churn | 1.26 times the entries and leases that the joiners download |
| A split of 30% for 25 s | 0.07% of the stored records move; all messages are 0.9% of their bytes |
| A rolling restart | 0.2% of the records move; all messages are 6%, about 300 kB a restart |
| A loss of 5% | 20 copies again after 6 minutes |

Waiting has a price. If about a third of a replica set is lost every 15 s, fewer than F+1 sources can remain, and absence there needs a waiver.
