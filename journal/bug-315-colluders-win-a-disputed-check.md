# Bug 315: colluding bridges could win a disputed check of their conversions

State: fixed

**Found by** `TestRecordThatThreeBridgesMisplacedIsCorrected`, after an unrelated change had shifted its random draws.

**How it showed.** Three colluding bridges misplaced an old provider's records, and the check confirmed their positions, although an honest bridge had disagreed. The records stayed `NOT_FOUND` for new readers.

**Cause.** A check asked one more bridge for each that differed from the first reply, until any three agreed. So the colluders did not need to be the first three of the draw, but only three among the first five or more. Either round of the check could end that way.

**Fix.** Once two bridges of a check differ, five must agree. Three or four colluders now win only if the first three of a draw are theirs, which is 1 in 1,140 for three among 20.

**Test.** The same one, which fails without the fix.
