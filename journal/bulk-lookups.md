# Bulk lookups and audits

## Problem

A pinning service that checks a million ids makes a million lookups, each of 20 requests to servers. Nearly all of their cost is per packet.

## Options

| Option | Verdict |
|---|---|
| Single lookups behind one HTTP stream | Saves only HTTP, a few percent of a lookup. |
| Single lookups whose queries the router coalesces | Keeps every rule for free, but also their timers, races and limiter slots, which a delay for coalescing would confuse. Not built. |
| A reply with one authority set for all prefixes | The smallest replies, but a second copy of the rules for dormant keys, standings and filters. Not built. |
| **The server answers each prefix with the code of a single read, and the reader judges it with `proof.Tracker`** | Chosen. No rule for `NOT_FOUND` exists twice, and whatever is not settled goes to a single lookup. |

The audit has a message of its own, because an old provider cannot open a v2 page, and a popular key may have the provider's record on its fiftieth page. Servers answer it from the index in memory.

## Measurements

`go run ./lab/bulkfind` on 3 cores of a shared AMD EPYC machine, which also ran the 30 servers, one thread each, with 100,000 records in `serve-both`. Single lookups had 128 in flight, and a list had 20,000 ids. Three alternating runs at `b1deee63`, in ids a second, with every answer checked:

| | Single | List | Lowest ratio |
|---|---|---|---|
| HTTP, found | 636, 402, 376 | 6,914, 5,799, 6,756 | 10.9 |
| Go, found | 455, 346, 362 | 5,606, 5,529, 5,137 | 12.3 |
| HTTP, not found | 386, 489, 664 | 9,809, 10,412, 13,319 | 20.1 |
| Go, not found | 388, 596, 655 | 9,277, 10,410, 10,979 | 16.8 |

The same on an idle machine with 32 cores, at `1f59557c`, with 40 servers, 15,000 single lookups and lists of 100,000:

| | Single | List | Lowest ratio |
|---|---|---|---|
| HTTP, found | 6,003, 6,645, 6,754 | 59,663, 50,326, 56,281 | 7.6 |
| Go, found | 6,354, 6,762, 6,992 | 67,967, 65,718, 68,950 | 9.7 |
| HTTP, not found | 7,346, 7,333, 7,154 | 74,561, 85,942, 83,383 | 10.1 |
| Go, not found | 8,160, 8,084, 7,049 | 94,453, 90,311, 88,082 | 11.2 |

A million ids on 4 servers and the 3 shared cores, one run each: `find --from-file` took 78 s, with a peak of 470 MB in the reader. `provide verify` took 0.4 s for 1%, and 5.7 s for all.

- **Signatures** were 60% of the reader's time on 4 servers. One joint check of a group's claims took the million from 92 s to 78 s, together with two smaller cuts on the event loop.
- **One event loop** spent 50 µs on an id with 20 replicas. That would cap a large machine at 20,000 a second, while its single lookups use many loops. So a batch is divided by position among up to 8. Only the figures of 32 cores include that; it was not timed by itself.

## What stands in the way

With 20 replicas, a found id costs the reader 83 µs of CPU time. A fifth is its signature, and a quarter the matching of 20 digests. The servers hash 8 keys for each prefix, 20 times, which is the price of the reader's privacy. Going further needs a judge that handles a group's equal replies together, so a second copy of the proof's rules.

A list that is short for its network shares little: 1,000 ids on 60,000 servers fall into different regions, and cost as much as single lookups.

## A wrong guess

The audit first lowered its minimum to the number of replicas, for small networks. It then reported records on the last 2 servers as held, which an independent test found.
