# Bug 10: a split lowered the write quorum

State: not reached

**Found by** a model's review of the journal and the documents.

**How it showed.** With 10 of 24 servers on the coordinators' side of a split, an announce was `STORED` on those 10, and 5 would have done.

**Cause.** The quorum was all but F of the listed members.

**Fix.** None is in the product. In a prototype, `isConfirmed` in `internal/announce/exchange.go` also needed all but F of the members and suspects together, up to 20. It passed the test below, the mutation tests and a simulated `faults.json`, too late for an independent check. `TestDeclareCrashedEndsTheWaitForTwoThirdsOfTheServers` demands `STORED` from 10 members beside 30 suspects, so with the prototype it needs a second `declare-crashed`.

**Tests.** `TestSplitDoesNotLowerTheWriteQuorum` is expected to fail. The bug has no script.

**Cost.** With the prototype, announces are `UNCONFIRMED` while there are over F suspects and under 15 members.
