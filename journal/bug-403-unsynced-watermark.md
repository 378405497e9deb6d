# Bug 403: a store that loses power and the end of its log opens an earlier state

State: open

**Found by** a model's review of the journal and the documents.

**How it shows.** A server loses power, and the synced end of its log is damaged too. Its store opens without the last confirmed writes, and reports no damage. Only [verification](verification.md) against other replicas brings them back.

**Cause.** A record store syncs `WATERMARK` only when it opens and closes, which [saves one fsync a write](syncs.md). After the loss of power, that file is as old as the log.

**Test.** `TestRecordStoreNoticesALogThatIsLostWithThePower` is expected to fail. Syncing the watermark again would fix it, but lowered the rate of commits by 37% in that measurement, and would not protect against a snapshot, which has the same effect.
