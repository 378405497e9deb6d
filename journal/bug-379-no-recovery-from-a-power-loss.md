# Bug 379: absence does not recover after all servers lose power

State: open

**Found by** a model that ran 20,000 peers on 124 machines of 4 cores, once, at `6739bd8b`.

**How it shows.** All servers lose power for 10 s. 100 s later, 30% of the lookups of never-announced content fail, on machines that are a third idle. A later loss of a quarter leaves 28% failing, and nearly all lookups of withdrawn content. Stored content is found.

**Cause.** Not traced. Most failures name 17 to 19 replicas that are restarting or repairing. A few servers left around the power loss, so part of it is [bug 149](bug-149-slow-recovery.md).

**Test.** Only a run at that size shows it, which `make test` does not include.

A [smaller run](bug-377-catch-up-does-not-end.md#verification-after-a-power-loss) recovers if all servers return, and stalls if one is missing.
