# Bug 30: the checker cannot see some wrong answers

State: not reached

**Found by** a model's review of the journal and the documents.

**How it showed.** A `FOUND` that omits a `STORED` provider passes the checker. It also cannot see an outdated address or the lapse of a running provider's record, and the simulator has no quotas, unsynced writes or handshakes.

**Cause.** Its rules ask only whether a lookup found anything, and whether that was authentic.

**What was done.** Only the test of an omitted provider.

**Tests.** `TestOmittedProviderIsAViolation` is expected to fail.
