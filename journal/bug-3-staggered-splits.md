# Bug 3: small or staggered splits count as churn

State: partly fixed; the rest shown impossible or not reached

**Found by** a model's review of the journal and documents.

**How it showed.** Three servers are cut off 15 s apart, and then take a write. It is `NOT_FOUND` on the other side.

**Cause.** Only servers that fall silent within 1.1 renewal intervals are suspects. And a server stores a provider's write however long it has been unlisted.

**Fix.** [Bug 4](bug-4-unlisted-holders.md) has the write after the cut. For a record from before it:

- Once a member is silent for 1.1 renewal intervals, the leader asks the others of its region to push their records to 2 replicas.
- Three losses of one region within the expiry window are suspects, unless one has confirmed that spread for another. A replaced disk counts as a loss. The count no longer rises with the churn rate.

A missing confirmation, as from an earlier release, under bulk writes or after a leader change, can only cause a hold. The window without confirmations would hold about 15% of keys at 30% crashes an hour, by calculation.

**Tests.** `TestRecordFromBeforeAStaggeredSplitIsNeverMissing`. `TestThreeHoldersAreSuspectsAfterEveryOrderOfLossesAndSpreads` checks every order among 5 servers, and that a confirmation must be discarded if another member became late during the spread.

**Cost.** Each crash costs its region one more push. Three crashes of a region within seconds now hold their keys at any churn rate; [split detection](split-detection.md#holds-until-expiry) has the share.

**What is left.**

- Impossible: one holder that becomes three by repair, among servers that were cut off far apart. The majority receives the same messages as after three unrelated crashes, so only a hold after every crash, or no repair without coordinators, would exclude it. The same holds for a renewal that only such servers take. `TestRecordThatSpreadsAmongCutOffServersIsNotMissing` and `TestRenewalOnServersThatAreCutOffOneByOneIsNotReportedMissing` are expected to fail.
- Not tried: losses more than the expiry window apart count as churn even if no spread has ended between them.
