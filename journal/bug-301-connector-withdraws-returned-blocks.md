# Bug 301: the connector withdrew blocks that Kubo had again

State: fixed

**Found by** a model that tested the connector with Kubo v0.43.1.

**How it showed.** 20,000 blocks were collected, and added again 3 s into the next comparison. That took 85 s on loaded cores, and withdrew 1,052 blocks that had been back for 80 s. The next comparison was due 28 minutes later.

**Cause.** The connector asked for up to 16,384 blocks before it withdrew any. Kubo's provide call for a block that returned meanwhile found it in the catalog, and changed nothing. The time of those requests also counted towards the pause.

**Fix.** Withdrawals follow every 256 requests. A comparison that has withdrawn anything lists the repository again, and announces the withdrawn blocks in it. A block that returns after that listing began gets its provide call after the withdrawal. Only listings count towards the pause.

**Test.** `TestBlockThatReturnsJustBeforeItsWithdrawalIsProvidedAgain`. In one run with Kubo and 8,000 blocks, a comparison withdrew 589 that were being added again, and the catalog had them all at its end.

**Cost.** One more listing in a comparison that withdraws.
