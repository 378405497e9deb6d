# Bug 424: crashes in the lab no longer exercise verification

State: open

**Found by** a model's review of the journal and the documents.

**How it shows.** A killed server skips verification if its watermark in `/dev/shm` is intact. So only power losses and snapshots in scenarios still test that path.

**Cause.** [Intact restarts](restart-waves.md) changed what a crash means, and the scenarios kept their actions.

**Test.** None: it is a gap in the tests.
