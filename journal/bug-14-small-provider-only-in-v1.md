# Bug 14: a small provider that was only in v1 was NOT_FOUND

State: fixed

**Found by** a model's review of the journal and documents.

**How it showed.** Once a sample had marked v2 complete, new readers reported the records of a provider that the sample had missed as absent.

**Cause.** Absence in a complete keyspace proved `NOT_FOUND`. No scan can make that exact while v1 is written.

**Fix.** While v1 is written, a new reader that has an absence quorum in v2 needs one in v1 too. The policy that stops v1 writes clears v2's mark and restarts its horizon, so readers ask v1 until its last record has expired. Under `await_complete`, the default, new-only follows only then and sends no v1 prefix. A network that turns `await_complete` off, and has the mark already, keeps it: it has chosen not to wait, and clearing the mark would send prefixes in new-only. A list of providers from v2 still omits those only in v1, whose records are not stored.

**Tests.** `TestNewReaderFindsARecordThatOnlyV1HasWhileThatIsWritten`, `TestRecordThatOnlyV1HasIsFoundUntilItsExpiryAcrossNewOnly`.

**Cost.** New-only comes one horizon (49 h) later, in which bridges serve old readers. In prefer-new, an absent lookup made 28 reads in v1 instead of 0 (simulator, 60 servers), and is `UNAVAILABLE` while v1's range is lost.

**Replaced test.** `TestEitherCompleteKeyspaceAnswersEveryReader` demanded no v1 read for absent content, and `NOT_FOUND` with v1 lost. It now demands no v1 read for stored content, and `UNAVAILABLE` there.
