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
