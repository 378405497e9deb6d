# One router for a gateway

## Problem

A gateway could add Wayfern but not switch to it: it still needed a router for other networks' providers and one for IPNS, and the clients that combine routers discard their errors. And no reply to Kubo, boxo or Helia was cached, since they ask for NDJSON: nginx had 0 hits in 50 requests.

## Caching a stream

The headers of a stream precede its later records, whose expiries are unknown.

| Option | Verdict |
|---|---|
| Answer with JSON, or hold the stream until the lookup ends | Exact, but the first provider then waits for the slowest of 18 replicas, and for upstream routers. |
| Omit a later record that expires within the `max-age` | Hides a stored record before its expiry. |
| **Send `max-age` 15, and leave the response incomplete if a record would outlive it** | Chosen. The caller has every record, and RFC 9111 keeps caches from serving such a response. It happens only in the last 15 s of a record that is not first in its list. |

The cost: a stream that turns out partial may be cached for 15 s, like an empty list.

`max-age` alone was not enough. The header `X-Accel-Buffering: no`, which made nginx pass records on at once, also disables its cache, so it is gone. Behind nginx a stream is either buffered and cached, or neither; `proxy_buffering` selects.

## Upstream routers

- **Off by default**, because they see every CID, which v2 exists to hide. Only `/routing/v1` uses them.
- **The timeout is 30 s**, because routers that walk a DHT keep a stream open for long, and absence needs their end. A reply that has a record waits only 2 s more.
- **A router that hangs** would hold each request for absent content for that time, and fill the limit of 8,192 lookups at 273 a second. So each router has 1,024 requests, and fails at once beyond that.
- **IPNS records are verified.** Passing on the first record would let a stale or faulty router hide a newer one, and the cache lifetime needs the signed validity. The first version used boxo's `ipns`, which linked libp2p and its logger into both binaries, 2.8 MB, against a rule that a test enforces. The verifier now uses the libraries for protobuf, DAG-CBOR and the four key types directly, and a test and a fuzz target compare it with boxo.
- boxo's routing client was not used: it discards the headers that bound a cache lifetime, and ignores a malformed JSON list.
