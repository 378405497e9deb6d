# Bug 138: a suspect that returns with an empty store ends the hold of two others

State: fixed

**Found by** a model that tested the fixes of holds and of the verification.

**How it showed.** One of 3 suspected holders returned with its store deleted. A lease later their record, which was never reported `STORED`, was `NOT_FOUND`, although the other two were running and still suspects. `e1c6e05` does the same.

**Cause.** `wire.Suspect` had no incarnation, so a pull from the empty store released the suspect.

**Fix.** Saved and inherited suspects have an incarnation, in an extension so that the released encoding stays, and one that is listed with another counts as crashed. The same mistake hid a record if one holder was wiped before its removal. Coordinators now count that disk as a loss, and servers with a gap in its view hold its keys. Holding them on every server failed `TestFullServersEndAHoldOnceOthersHavePulled`: disks that were already copied again kept the hold.

**Tests.** `TestHoldOutlastsTheReturnOfASuspectWithAnEmptyDisk`, `TestTwoHoldersAreHeldIfTheThirdIsWipedBeforeItsRemoval`, `TestSuspectListKeepsItsReleasedEncoding`.

**Cost.** Such a hold lasts until a suspect returns with its disk, H passes or an operator declares the crash.
