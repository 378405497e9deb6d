# Bug 27: lookups on separate machines missed just after STORED

State: closed, no defect found

**Found by** a model's review of the journal and the documents.

**How it showed.** 4 to 6 lookups a run were `NOT_FOUND` 1 to 31 ms after `STORED`, by the clocks of [separate machines](separate-machines.md).

**Cause.** Not known; probably the clocks. In the only run that measured them, they differed by 42 to 54 ms, which put its one miss before the confirmation.

**What was done.** Two attempts on one clock reproduced nothing. A model that tested client histories made 5,787 lookups straight after `STORED` on real processes, at e1c6e05, under churn and phase steps. 5,285 were `FOUND`, 502 were refused by version, and none was `NOT_FOUND`. Those links had no added delay, so the test below adds the worst delays. Separate machines were not available for another run.

**Tests.** `TestLookupAtTheInstantOfStoredFindsTheRecord` starts 400 simulated lookups in the callback that reports `STORED`, with both versions and under churn. The servers that get a write first answer last. All are `FOUND`, with each of 8 seeds. With a write quorum of 1, 154 are `NOT_FOUND`.

`TestLookupThatStoredTriggersInAnotherProcessFindsTheRecord` does the same on real sockets, with one process for each node. The provider's `STORED` reaches the readers' processes as a message, and their clocks are 50 ms apart. 18 of the 20 replicas are 1 ms from the readers and 300 ms from the providers. All 400 lookups are `FOUND`, and the test fails if one acknowledgement confirms a write. It has not run on separate machines.
