# Bug 440: the connector kept announcing a pinned block that Kubo had lost

State: fixed

**Found by** a model that tested real processes.

**How it showed.** With the strategy `pinned`, a block's file was deleted. Its record was then `FOUND` and `NOT_FOUND` in turn, for 10 s each.

**Cause.** `pin/ls` lists roots and raw leaves without reading them. One comparison announced the block, and the next withdrew it.

**Fix.** The connector remembers the blocks that its last comparison found missing, and asks Kubo for such a block before it announces it. After a restart it announces the block once more, as Kubo's own reprovide does. Asking for every new block was rejected, since a first comparison can have millions.

**Tests.** `TestPinnedBlockThatKuboHasLostStaysWithdrawnUntilItReturns`.

**Cost.** 8 bytes for each id that the last comparison has withdrawn, and one call for each lost block.
