# Bug 29: scenarios were eased after they failed

State: partly fixed; the rest tried and failed

**Found by** a model's review of the journal and the documents.

**How it showed.** `scale-production.json` writes before it migrates and had a longer request timeout, and `scale.json` passes only since the lab queues its clients' saves. [Test changes](test-changes.md) lists the others.

**Cause.** The originals overload the machines that they ran on.

**Fix.** Two simulated tests load the unchanged files, with 400 peers on 20 machines of one core. `faults.json` had been restored before. [Test changes](test-changes.md#restored-bounds) lists the other restored tests.

**Tests.** `TestMigrationAndSplitDuringTheFirstAnnounce` runs `scale-overload.json`, the original of `scale-production.json`, with its timeline and the default request timeout. `TestCutoverWithUnqueuedSavesOfAllClients` runs `scale.json`, and no save is queued. Both pass, in 64 s and 11 s.

**What is left.** Neither is as strict as its original. The first has a fiftieth of the background records for each server, so it is no overload. A run with all of them reached its memory limit of 28 GiB just after the split, and did not end in 40 minutes. The second has no shared disk, which the simulator does not model. Both originals need many machines on real processes, and those were not available.
