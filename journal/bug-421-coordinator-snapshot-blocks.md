# Bug 421: loading a production snapshot blocks a coordinator

State: open

**Found by** a model that ran `BenchmarkChurnEpoch`.

**How it shows.** With 60,000 servers, a coordinator needs about 8 GB, and loading a snapshot blocks it for about 10 s.

**Cause.** Presumably the size of the roster's history, which `roster/snapshot.go` decodes in one step.

**Test.** `BenchmarkChurnEpoch`, which `make test` does not run.
