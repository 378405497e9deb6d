# Bug 29: scenarios were eased after they failed

State: partly fixed; the rest tried and failed

**Found by** a model's review of the journal and the documents.

**How it showed.** `scale-production.json` writes before it migrates and had a longer request timeout, and `scale.json` passes only since the lab queues its clients' saves. [Test changes](test-changes.md) lists the others.

**Cause.** The originals overload the machines that they ran on.

**Fix.** Two simulated tests load the unchanged files, with 400 peers on 20 machines of one core. `faults.json` had been restored before. [Test changes](test-changes.md#restored-bounds) lists the other restored tests.

**Tests.** `TestMigrationAndSplitDuringTheFirstAnnounce` runs `scale-overload.json`, the original of `scale-production.json`, with its timeline and the default request timeout. `TestCutoverWithUnqueuedSavesOfAllClients` runs `scale.json`, and no save is queued. Both pass, in 64 s and 11 s.

**With all records.** `scale-overload.json` fits one machine at `--scale 0.01`: 18 servers, 182 clients and 600,000 records, which is the size for 10 machines of one core. Each complete run had all four phases and no violation.

| Run | Absence proven outside faults | Its recovery from the split | Needs |
|---|---|---|---|
| simulated, twice: the first test with `-overload-scale 0.01`, or the file with `machines` | at least 99.9% | 0 s in the one examined | 9 to 11 minutes, 23 GB |
| real, once at `c29e644`: `run --scale 0.01 --processes 0` on 5 cores and one disk of a shared machine | **90.6%: missed** | 89 s | 12 minutes, 10 GB |
| the same, once at `614dbcfe`, on 3 shared cores | 100% | 0 s | 12 minutes, 10 GB |

The first real run has the original timeline, timeout and load for each peer, and no queued saves, since each peer has its own process. It has half the cores, so it is at least as strict as the original of that size. A second one, with `--verbose`, still had `UNAVAILABLE` absent lookups when it was stopped, 107 s after the heal. Most replicas had not yet read the earlier ones, and all 5 cores were busy in the one sample after the heal, as in [bug 9](bug-9-bulk-calls-at-scale.md).

**What is left.** The original has passed on real processes only once, at a hundredth of its size. `make test` does not run that, because it takes too long. The two that it runs are less strict than their originals: the first has a fiftieth of the background records, and the second no shared disk, which the simulator does not model. `scale.json` without queued saves needs 32 idle cores and 60 GB, and was not rerun. The full size of `scale-overload.json` needs 1,000 cores.
