# Sibling regions without contacts in each other

## Problem

With 16,000 simulated servers and no fault, a new provider stored 39,921 of 40,000 ids (`TestOldProviderCosts -cost-servers 16000 -cost-ids 40000`). Commit `6e368ff` stored 39,830. 9,000 servers passed.

A trace of the attempts showed that the provider had no view. Its walks to region `011100001*` ended at 20 servers of another region, which stored the records without acknowledging them. So the ids had holders, and 26 attempts gave the same result. 25 other ranges of the two keyspaces failed in the same way and recovered before the timeout.

No server of `011100001*` had a contact in its sibling `011100000*`, or the reverse. When servers start together, each walks to its own position while all tables are still sparse. Once it has a view, it walks no more. `fillBucket` then prefers a source under the bucket's parent prefix, which is a member of the same region with the same empty bucket. Only a chance contact ends that state.

## Change

A view with a prefix of n bits proves that the first n buckets of each member cover at least 20 servers. Once per `probe_interval` and keyspace, a server picks one of those buckets that has no live contact, and requests seeds under its prefix from a coordinator. A server without an empty bucket sends nothing. The rule for `STORED` is unchanged.

| 16,000 servers | Before | After |
|---|---|---|
| Pairs of a region and a bucket that is empty on some member, both keyspaces, when all are ready (16 s) | 948 | 86 |
| The same when the provider starts (51 s) | 200 | 0 |
| Attempts of the new provider that left unconfirmed records | 154 | 0 |
| Stored ids | 39,921 | 40,000 |

With 3,000 servers and no change there were 6 such pairs at 16 s, each on one server, and none at 56 s.

`TestWalksCrossSiblingRegionsThatStartedDisconnected` creates the state with 140 servers.

## Options not tried

- A walk to the bucket's prefix, as in Kademlia: it starts at the server's own region, and ends there for the same reason.
- Sources outside the parent prefix: they help only if their 20 contacts include the sibling.

## Wrong guesses

Unsettled replicas, stale or evicted views, and a recent split: every server was ready, and none of the 154 attempts had a view.

## Limits

The request needs a reachable coordinator. A server can be ready before its empty buckets are seeded.
