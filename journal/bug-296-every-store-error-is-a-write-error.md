# Bug 296: a failed read or one provider's quota counted as a full store

State: fixed

**Found by** a model's review of the code.

**How it showed.** A provider at its `max_lease_bytes_per_provider` or `max_entries_per_writer` made a server with free space report a write error, delete its retained records and hand off urgently. So did a failed read.

**Cause.** The function that turns a store's error into a reply took each one for a failed write.

**Fix.** Only an error of `Put` that any writer could get counts.

**Tests.** `TestOnlyAQuotaOfTheWholeStoreIsAWriteError`, `TestFailedReadIsNoWriteError`.
