# Bug 3: small or staggered splits count as churn

State: partly fixed; every variant for the rest causes a worse bug

**Found by** a model's review of the journal and documents.

**How it showed.** Three servers are cut off 15 s apart, and then take a write. It is `NOT_FOUND` on the other side.

**Cause.** Only servers that fall silent within 1.1 renewal intervals are suspects. And a server stores a provider's write however long it has been unlisted.

**Fix.** [Bug 4](bug-4-unlisted-holders.md) has the write after the cut. For a record from before it:

- Once a member is silent for 1.1 renewal intervals, the leader asks the others of its region to push their records to 2 replicas.
- Three losses of one region are suspects, unless one has confirmed that spread for another. A replaced disk counts as a loss. The count no longer rises with the churn rate.
- A loss stays pending, for at most H, until every neighbor has confirmed its spread. The leader renews the expiry as it does a [suspect](bug-2-hold-ends-at-write-grace.md), so its successor knows of it and entries keep their format. From a lease after the removal it asks again, once per expiry window, and servers then spread even under bulk writes.
- A spread pushes a server's former keys in another region to 3 replicas there. It used to fail, so that after a region had split, any three crashes would have caused a hold.

A missing confirmation, as from an earlier release, under bulk writes or after a leader change, can only cause a hold. The window without confirmations would hold about 15% of keys at 30% crashes an hour, by calculation.

**Tests.** `TestRecordFromBeforeAStaggeredSplitIsNeverMissing`. `TestThreeHoldersAreSuspectsAfterEveryOrderOfLossesAndSpreads` checks every order among 5 servers, that a confirmation must be discarded if another member became late during the spread, and that a loss must stay pending. `TestHoldersThatAreLostFarApartWithoutASpreadAreHeld` and `TestSpreadThatSucceedsLatePreventsAHold` fail without pending losses. `TestCrashesFarApartDuringBulkWritesCauseNoHold` bounds their cost.

**Cost.** Each crash costs its region one more push. Three crashes of a region within seconds now hold their keys at any churn rate; [split detection](split-detection.md#holds-until-expiry) has the share. A large loss, and an election, cost the neighbors of suspects one more push each. Where no spread can finish, as among full servers, any three crashes within H cause a hold. `slow-copies.json` [can miss its target](absence-without-copies.md) with or without pending losses.

**What is left.** A record or renewal that was never `STORED`, and reaches its third holder only after the first was lost.

No rule can exclude that while a server stores a write in one round. Let a provider reach one leased server, which is then cut off, and later a second and a third likewise. Each holder acted as it must for any write. The others receive the same messages as after three unrelated crashes, after which absence must be provable, or 30% churn an hour would hold every key within hours. `TestRecordThatEachHolderTakesJustBeforeItsCutIsNotMissing` is that case, and is expected to fail. A second round, in which a server keeps a record only once a write quorum has it, would give the reader the same `NOT_FOUND`, and lose the record too.

`TestRecordThatSpreadsAmongCutOffServersIsNotMissing` reaches the same state by repair, and is also expected to fail. A renewal reached it most easily, for a whole `write_grace`. That is [now closed](thin-records.md), but for the seconds around a cut. That entry also has the attempts with intents.

**Limits**, by reading. No loss stays pending for a server of a release without requested spreads. A replaced disk counts as a loss only within the expiry window, and a graceful stop not at all; the record then has fewer than 3 running holders.
