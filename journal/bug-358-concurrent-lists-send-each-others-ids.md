# Bug 358: concurrent lists each send the ids of all others

State: open

**Found by** a model that tested a provider on real processes.

**How it shows.** Eight concurrent lists take 101 s, against 15 s one after another.

**Cause.** By reading, each list pages over the whole catalog's unsent ids, not only its own (`announce/bulk.go`, `pager.go`).

**Test.** None yet.
