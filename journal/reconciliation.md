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
