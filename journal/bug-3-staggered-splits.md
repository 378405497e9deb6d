# Bug 3: small or staggered splits count as churn

State: partly fixed

**Found by** a model's review of the journal and documents.

**How it showed.** Three servers are cut off 15 s apart, and then take a write. It is `NOT_FOUND` on the other side.

**Cause.** Only servers that fall silent within 1.1 renewal intervals are suspects. And a server stores a provider's write however long it has been unlisted.

**Test.** `TestRecordOnThreeHoldersIsHeldInAStaggeredSplit`, expected to fail.

**Design.** It has two parts, neither built nor checked in the model.

- A write after the cut: refuse a provider unless the server is leased, or has reached a write quorum of its view within L. This also closes [bug 4](bug-4-unlisted-holders.md).
- A record from before the cut is safe once the spread after the first loss has run. Today that starts at the removal, about 11 s after the cut. If 30% of servers crash each hour, a coincidence window of 12 s would hold about 0.1% of keys with holds of G, and 5% with H, by calculation. Starting the spread when a member fails its probes would allow a shorter window, and the cost falls with its square.

One holder that becomes three by repair, among servers that were cut off far apart, cannot be told from three crashes.

**Latest attempt.** aa97763 passes the simulator's tests of bugs 2, 3, 137 and 138, and was taken back. Its suspects block phase steps for H, which fails `TestMigrationStepsDuringFaults`, and hold absence after repeated crashes, which fails `TestRecordsOutliveTheirHoldersUntilExpiry`. Both can probably be mended; 8609f6e has its documents.
