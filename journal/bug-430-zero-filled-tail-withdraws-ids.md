# Bug 430: a file with a zero-filled tail counted as a whole list

State: fixed

**Found by** a model that tested the fix of [bug 375](bug-375-group-counts-and-padded-car.md), which caused it for CAR files. The fourth release has it for text.

**How it showed.** A file had its full length, but zeros after the first tenth, as an interrupted download into preallocated space has. `provide --replace` withdrew 89 of 100 ids, and exited 0.

**Cause.** The reader skipped the data of the cut block, and took the zeros after it for padding. In text, they passed as part of a name or a comment.

**Fix.** Padding is accepted only in CARv1, and only after a block with the hash of its CID. A line that ends with a zero byte is bad. Zeros that begin exactly between two blocks of CARv1 are a cut that the format cannot show ([bug 290](bug-290-cut-off-pipe-withdraws.md)).

**Tests.** `TestCARFileWithAZeroFilledTailEndsWithAnError`, `TestPaddingMayFollowALargeBlock`, `TestListWithAZeroFilledTailHasABadLine`.

**Cost.** Blocks that no seek skips are copied once in memory. A padded file is refused if its last block exceeds 8 MiB or has an unknown hash function.
