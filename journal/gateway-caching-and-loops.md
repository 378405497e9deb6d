# Caches and loops in front of a gateway

This replaces the choice under "Caching a stream" in [the first design](upstream-routers.md), which caused bugs [345](bug-345-caches-renew-each-other.md) and [346](bug-346-caches-serve-expired-records.md). Only the chosen options were built. The others were rejected by reasoning, so they have no numbers.

## Caching NDJSON

| Option | Verdict |
|---|---|
| Abort a stream that would outlive a record | The first design. HTTP/1.0 hides the abort, and Helia throws. |
| Never cache NDJSON | Right, but Kubo, boxo and Helia ask for nothing else. |
| Never stream | Right, but the first provider waits for the slowest replica and router. |
| Stream only without a proxy | nginx sends no header that marks it. |
| **Wait 10 ms for the end of the lookup, and otherwise stream with `max-age=0`** | Chosen. Caches matter for popular ids, which the peer answers from its own cache of hot keys. |

## The lifetime of an unverified record

| Option | Verdict |
|---|---|
| Subtract `Age` | The first design. nginx sends none. |
| Derive the age from `Last-Modified`, or halve the lifetime at each hop | A Kubo node in the loop gives every record 5 minutes again. |
| Don't cache a record that is already marked `Unverified` | Kubo drops the mark. |
| **Don't cache a response with any** | Chosen. It holds in every topology. |

## Loops ([bug 369](bug-369-loops-multiply-requests.md))

Among gateways, an id of the lookup makes the requests equal to the links: 42 among 7 that name each other. It has the form of a gateway's name, so earlier releases pass it on.

A request that returns through Kubo looks like another caller's request for the same key.

| Option | Verdict |
|---|---|
| Share one request among all callers of a key | The nested request waits for the outer one, and both time out. |
| Limit the running requests for a key at every router | Callers of a popular key get 503 where there is no loop. |
| **Apply that limit once a request for a random key has come back** | Chosen. Nobody else can know that key. |
