# Bug 419: an overload by occasional clients costs more than its excess

State: open

**Found by** a model that ran `simulated-overload-clients.json`.

**How it shows.** 5,000 occasional clients at 5 and 15 times the capacity get 165 and 78 answers a second, of about 330. The target is 80%.

**Cause.** A client with one lookup has no history from which to limit itself, so servers spend their time on lookups that fail. [Several steps were tried](occasional-clients.md).

[Serving first providers first](first-providers-first.md) about doubled the stored content that is found in both overloads, but not the answers in all. **It made the recovery slower:** 5 to 10 s afterwards, 93% and 79% of the absent lookups are definite, and 98% and 89% of the stored ones, where all were before. So the scenario now misses its targets. The clients' own work saturates its machines, which no server can see.

**Test.** `simulated-overload-clients.json`, which `make test` does not run.
