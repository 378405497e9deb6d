# Where a withdrawal goes, and when it ends

**Problem.** Bugs 331 to 334, 336, 337, 354 and 355 had three causes. Nothing durable said which keyspaces hold a record. A withdrawal ended one serial, where the user means the id. And one pass sent all withdrawals, without an end.

The options were compared by reasoning, and only the chosen ones were built.

## What has been sent

| Option | Verdict |
|---|---|
| An outbox for each keyspace, ordered by position | An old provider has no v2 position before a conversion, and every announce would write further rows. |
| A flag for each id and keyspace | A write for each id, in every fill. |
| **The last serial and the latest expiry for each keyspace, in the saved state** | Chosen. Each addition and each lease saves the state anyway. |

A save marks all serials and leases as sent in the keyspaces that are being written. A write that finds itself uncovered saves first. A mark in v1 makes a later withdrawal reveal its region there, so it needs a checked policy. A mark in a best-effort v2 needs a server that was found there, or a network without upgraded servers would keep every withdrawal pending.

The provider's own writes are not all:

- **Holders convert records** while v2 is required, perhaps while the provider is offline. The state has the last policy that it accounts for, and a later one that has ever required v2 marks all of v2.
- **A lost or restored catalog, or one of an earlier release, has no account** of some claims. For one lifetime after [any start](bug-455-withdrawal-skips-lost-claims-in-v2.md), withdrawals also go to v2 if it has had servers. After a known loss they go to v1 if their serial was once written there, or if a holder has named the claim and old readers are served.

The keyspaces that a withdrawal still needs are chosen after its attempt, when the replies have brought the newest policy.

## Finding the earlier claims

| Option | Verdict |
|---|---|
| Keep the serials of ids that were withdrawn at expiry | It misses those of a lost catalog. |
| A read by prefix for each id | It works with every server, but takes a request for each id and replica, and an old provider cannot open pages of v2. |
| List all of the provider's claims in the region | A single withdrawal would read the whole catalog from a small network. |
| **Prefixes of 32 bits in the withdrawal's request** | Chosen. The holder scans that range of the provider's index anyway. It is an optional extension, so releases can be mixed. |

The reader's shorter prefix matches 8 keys, so a network's main provider would get 8 claims back for each id. v1 gets prefixes under the same condition as the exact bounds that it got before. Only the provider ends a claim, after it has verified it for the multihash.

## Wrong guesses

- The first version sent no entry in v2 either. A test with replaced replicas then found a live record that the previous release had hidden, so a bounded number of entries follows the confirmation ([bug 385](bug-385-withdrawal-without-entry-is-not-copied.md)).
- Knowing that v2 needs a withdrawal was not enough: an old provider in serve-both converted no id, and had no routing table of v2.
