# Bug 418: slow machines make the main job miss its targets

State: open

**Found by** a model that ran the main job on [500 machines](thousand-machines.md).

**How it shows.** With slow machines, 99.79% of the lookups were definite and 95.2% of the ids `STORED`. On 124 machines, the p99 during a wave of upgrades was 2.5 times the calm one, and some servers never became ready. The job has not run on 1,000 machines, and 60,000 simulated servers never finished.

**Cause.** Bulk calls wait for slow servers. The [later changes](calls-beside-slow-servers.md) of their windows have run on no cluster.

**Test.** `scale-production.json` and `simulated-60000.json`, which `make test` does not run.
