# Bug 15: a displaced holder was overlooked once its successor was gone

State: partly fixed

**Found by** a model's review of the journal and documents.

**How it showed.** In the model: (a) a newcomer displaces one of 3 holders and is removed before it copies, and the other two are lost. The holder is a replica again, but an absence quorum omits it. (b) By reading, a returning server stops copying at its own old coverage.

**Cause.** A gap counted as closed once all its listed sources had answered, although a removed one may have stood for a holder.

**Fix.** (a) With more than 2 sources missing, a reader and a copier also need every present replica. (b) A server that returns after a crash, or across a removal below 20 members, makes a [verification](verification.md). The model now has the product's copy, and shows no case of (b) within 4 steps. It lets a returning server keep its coverage.

**Tests.** `TestModelHasNoAbsenceQuorumAfterRestoresAndShrinks`, which fails without (a). There is no script.

**Still open.** The newcomer is lost before it copies, but the holder stays displaced, as when the newcomer returns with an empty disk. The other two holders are lost too. No gap then names the holder. The search of the model leaves out the histories with such a loss, and one of them is `TestModelHasNoAbsenceQuorumAfterTheSuccessorsOfDisplacedHoldersAreLost`. Requiring every member of the region in that clause would close it unless the region has split. That was not tried.

**Cost.** After 3 losses from a replica set, one more silent replica delays absence until its removal.
