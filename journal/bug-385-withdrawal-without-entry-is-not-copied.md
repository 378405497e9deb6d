# Bug 385: a withdrawal without its entry is not copied to new replicas

State: open

**Found by** a model that read the code, and confirmed in the simulator.

**How it shows.** An `UNCONFIRMED` record has reached only replicas that are down when its withdrawal is confirmed. All replicas that have the withdrawal are then replaced, and one of those holders returns before the record's expiry. Repair spreads the live record. A `STORED` record is not affected, since a write quorum has both its entry and its withdrawal.

**Cause.** A withdrawal names serials and no position, so copies and repair move it only with an entry.

Seed 4361942 at `f3b4aec9` has the same cause. Every server had refused 112 ids, so their withdrawal was stored without entries. The provider and 10 of the 12 servers then returned to earlier snapshots. Those 10 did not get the withdrawal back from the other two, and took the entries when the provider retried them 50 s later. Three lookups streamed one. The provider adopted the withdrawal within 2 s of the first list that shows a holder. Later commits give that seed another course.

**What was tried.**

| Option | Result |
|---|---|
| Send the lacking entries after the confirmation | Built for v2, as one attempt for up to 4,096 ids at a time. In v1 it would reveal a multihash. Without that bound it uploads a whole unsent list ([bug 337](bug-337-withdrawal-waits-behind-bulk.md)). |
| Retry until every replica has answered | Rejected on paper: a holder that is down soon leaves the view, and then is no replica. |
| Repeat such withdrawals until their expiry | Not built. It helps only while the provider runs, and if it repeats them faster than replicas are replaced. |
| Store a withdrawal under the bounds of its request, and copy it by those | Not built. It would fix the bug, and needs a second kind of item in copies and repair. |

So the bug remains in v1, and in v2 for larger withdrawals or if that attempt fails.

**Tests.** `TestWithdrawalOfAnUnconfirmedRecordOutlastsItsReplicasInV1` is expected to fail. `TestWithdrawalOfAnUnconfirmedRecordOutlastsItsReplicasInV2` fails without the entries.
