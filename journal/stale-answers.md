# Stale addresses and buried providers

## Addresses in a stream

A stream sent each provider once, from the first reply. If 5 of 20 holders had missed an address change, a third of the responses had only the old address.

| Option | Verdict |
|---|---|
| Wait for F+1 answers before the first line | Not built: it gives up the first provider's latency for a rare case. |
| Call `OnProvider` again from the lookup | Not built: callers rely on one call per provider, and the buffer between the loop and the caller is sized by that. |
| Compare the result with what was streamed, and repeat the providers that differ | Chosen. The lookup is unchanged. |

## Buried providers

Holders rank a key's providers by expiry, but a new id shared a lease that was up to 27 minutes old. After 200 providers had announced a key and stopped, 5 of 9 that announced it later were missing from the 100 results.

| Option | Verdict |
|---|---|
| A lease for every call | Not built: in a small network, a few hundred thousand single announces between two renewals would fill a provider's lease quota. |
| Rank by time of arrival | Not built: holders would disagree, and page digests would stop matching. |
| Holders report crowded keys, and the provider signs again | Not built: every write would have to count a key's entries. |
| A new lease for every call, from a budget of 8 at once and 4,096 an interval | Chosen. None of the 9 is missing. A busy provider's lease is at most 19 s old. |

A provider that announced long ago still ranks below one that announced recently and stopped, until its next renewal. Holders cannot tell which of them is alive.

## Partial lists

A `FOUND` is partial unless F+1 replicas answered with authority, which includes every confirmed record. Demanding the absence quorum would also mark the healthy lookups that end after the hedge delay.
