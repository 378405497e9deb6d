# Bug 29: scenarios were eased after they failed

State: not reached

**Found by** a model's review of the journal and the documents.

**How it showed.** `scale-production.json` writes before it migrates and has a longer request timeout, and `scale.json` passes only since the lab queues its clients' saves. [Test changes](test-changes.md) lists the others.

**Cause.** The originals overload the machines that they ran on.

**What was done.** Nothing yet.

**Tests.** None in `make test`, since these scenarios need the whole machine or many. `scale-overload.json` is the original of `scale-production.json`.
