# Bug 424: crashes in the lab no longer exercised verification

State: fixed

**Found by** a model's review of the journal and the documents.

**How it showed.** A killed server skips verification if its watermark in `/dev/shm` is intact. So only power losses and snapshots in scenarios still tested that path, and churn hardly did.

**Cause.** [Intact restarts](restart-waves.md) changed what a crash means, and the scenarios kept their actions.

**Fix.** Half of the servers' crashes, in churn and in the timeline, are power losses. A scenario can set `power_loss_share`. The draw has a random stream of its own, so it selects no other node or time. Seeds without [providers' steps](withdrawal-seeds.md) set 0, so that those which tests and this journal name are unchanged.

**Tests.** `TestCrashesExerciseRestartsWithAndWithoutVerification` fails without the fix.

**Cost.** Scenario files with crashes are harder. To compare with a figure from before this fix, set `power_loss_share` to 0.
