# Cached range summaries

Problem: on a 40-server development network, 8,000 CIDs took 3.3 s to announce and 100,000 took 200 s. A server's profile had 44% in `Records.Scan`, called by repair. Every round scanned the shared keys once per neighbour, on both sides, so an idle server's cost grew with its store. At production size that is 660,000 records × 19 other holders × 2 sides × 2.7 µs = 68 s of CPU per round and keyspace. I had planned to leave this for later, and had not expected it to dominate so soon.

| Option | Verdict |
|---|---|
| Space rounds by their cost | Not built. It stretches the repair window with the store. |
| Cache each neighbour's digest until the store changes | Not built. A production store changes 17 times a second. |
| Keep every record's hash in memory | Not built. 32 B × 1.33 million is 42 MB of a 100 MB budget. |
| **A tree of additive summaries by prefix, invalidated by writes** | Chosen. About 2 B per record. |

The first digest was a chained SHA-256, chosen because an XOR of hashes is linear. A tree needs an additive digest, so it is now a sum modulo 2^256, which costs a generalized birthday search rather than Gaussian elimination to collide.

Three things needed care:

- **Cutoffs differ between callers**, since each takes its own from its clock. A node stores the interval of cutoffs for which it is right.
- **A renewal changes expiries without touching entries.** A new lease that overlaps a stored one invalidates that provider's positions through its index.
- **A second writer can be acknowledged before the first has returned**, because it finds the entry present. If invalidation followed the write, a copier could then get a stale equal digest and skip a confirmed record. So a change is logged before its write and applied by every reader until after it.

Measured on an otherwise idle 32-core AMD EPYC machine, alternately, three runs each: `devnet up` with 40 servers, half upgraded; 50,000 CIDs from a new client (2 million copies); then 12 s idle.

| | Scanning (37e4c0a) | Cached (ba774c0) |
|---|---|---|
| announce, s | 33.0, 29.5, 30.2 | 20.7, 19.0, 17.3 |
| announce, CPU s of all processes | 861, 753, 806 | 464, 421, 392 |
| idle afterwards, cores | 12.5, 13.8, 12.4 | 0.61, 0.51, 0.50 |
| idle while empty, cores | 0.56, 0.55, 0.51 | 0.56, 0.58, 0.52 |

What remains is about 210 µs per copy. A holder checks each claim's signature (70 µs), and a repair round that overlaps the announce moves and checks records that are about to arrive anyway.


Later, the tree got leaves of 64 entries that cache their hashes, and its log of changes stopped invalidating everything after 1,024 writes. `reconciliation.md` has the reasons.

## Range summaries (from docs/storage.md at `25fbb84`)

Reconciliation compares counts and hashes of ranges. Package `summary` keeps them in memory, in a tree of prefixes with 4 children per node and at most 64 entries per leaf. A new entry is added in place. A deletion invalidates its leaves, as does a renewal those without cached hashes. Only invalid leaves are scanned again, so comparing an unchanged store reads no entries. A leaf that is listed or scanned again keeps the hashes of its entries until it has been unused for 20 to 40 s. That takes 32 B an entry, and about 40 MB per store at most, during a large catch-up. The tree is rebuilt by the first comparison after a start.
