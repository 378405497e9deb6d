# Bug 425: some tests are weaker than they look

State: open

**Found by** a model's review of the journal and the documents.

**How it shows.**

- Three tests may pass or fail: one of [bug 9](bug-9-bulk-calls-at-scale.md) and two of [bug 26](bug-26-seed-dependent-tests.md). `TestRestartWithBareMajority`, `TestFailingLookupCostsAFewCalmOnes` and `TestBrokenLinksCostNoAnswerAndNoLease` fail with 2 to 4% of other seeds.
- An expected failure counts whichever of the assertions inside its marker fails.
- Eight tests and the end-to-end waits [were eased](test-changes.md), and are not restored.
- `TestVerificationDoesNotWaitForAFormerAddress` passes without its fix. Tests of a never-announced key without `ExpectAbsent` do not check the absence quorum, and most runs [pass with a broken key filter](key-filter-check.md).
- `make test` runs no large scenario, and only some seeds of the long tests. [The promise check](promise-check.md) lists what the simulator omits and what has never run.

**Cause.** Each has its own, in [test changes](test-changes.md).

**Test.** None: these are gaps in the tests.
