# Bug 15: a displaced holder was overlooked once its successor was gone

State: fixed

**Found by** a model's review of the journal and documents.

**How it showed.** In the model: (a) a newcomer displaces one of 3 holders and is removed before it copies, and the other two are lost. The holder is a replica again, but an absence quorum omits it. (b) By reading, a returning server stops copying at its own old coverage.

**Cause.** A gap counted as closed once all its listed sources had answered, although a removed one may have stood for a holder.

**Fix.** (a) With more than 2 sources missing, a reader and a copier also need every present replica. (b) A server that returns after a crash, or across a removal below 20 members, makes a [verification](verification.md). The model now has the product's copy, and shows no case of (b) within 4 steps. It lets a returning server keep its coverage.

(c) The newcomer is lost before it copies, but the holder stays displaced, as when the newcomer returns with an empty disk. No gap named that holder. Coordinators now list the [displaced](../docs/protocol.md#gaps) servers of a view that has lost 3 replicas, and the clause of (a) needs those too.

| Option for (c) | Verdict |
|---|---|
| Every member of the region | Unsound: the join that splits a region displaces a holder into the other half. |
| Every listed server that was a replica within H | Too many in a network that has just grown. |
| **Those since the newest listed source joined** | Chosen. The clause needs that source to be complete, which accounts for all earlier records. |

**Tests.** `TestModelHasNoAbsenceQuorumAfterRestoresAndShrinks` fails without (c), and no longer leaves out any history. `TestGapWithThreeRemovedSourcesNeedsEveryPossibleHolder` fails without (a). `TestDisplacedHolderIsReadAfterItsSuccessorIsWiped` fails without (c), for a reader and a copier, within a region and across a split of one. There is no script.

**Cost.** After 3 losses from a replica set, one more silent replica, present or displaced, delays absence until its removal. Until the copy, each new view also costs the gap's servers a call to a coordinator, for which absence waits.
