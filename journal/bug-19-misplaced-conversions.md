# Bug 19: three colluding bridges misplaced records for good

State: partly fixed

**Found by** a model's review of the journal and the documents.

**How it showed.** In the simulator, the three bridges nearest to an old provider returned the same wrong positions. Its `STORED` ids stayed `NOT_FOUND` for new readers through every renewal.

**Cause.** Conversions were saved and never checked, and the fastest bridges made them.

**Fix.** Each saved conversion is repeated once, paced over a re-announce interval, by bridges that are drawn at random. If they differ, a third round decides, and the id is announced again. The catalog has the check's cursor, so a restart repeats nothing. Converting at every renewal was rejected, since ever more bridges would see each multihash.

The provider cannot compute a position, so it must believe some bridges. A misplacement stays if a check's first three agreeing bridges collude too: by calculation 0.9% of the rounds for 3 of 20, and 18% for 3 of 8. That rest belongs to [bug 18](bug-18-open-membership.md).

**Tests.** `TestRecordThatThreeBridgesMisplacedIsCorrected`, `TestEachConversionIsCheckedOnlyOnce`. The bug has no script.

**Cost.** Three more bridges see each multihash of an old provider, once, and the bytes of its conversions double. After an upgrade, an existing catalog is checked once too.

**Test of what remains.** `TestRecordThatColludingBridgesAlsoCheckedIsCorrected` is expected to fail. It shows that colluders need no luck if the provider's requests to the other bridges are lost during the check.
