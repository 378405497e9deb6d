# Bug 244: a process that lacked descriptors crashed while it reopened a store

State: fixed

**Found by** a model that injected I/O errors into repeated starts of a database, and then lowered the descriptor limits of real servers.

**How it showed.** Ten servers under write load got a random low `RLIMIT_NOFILE` every second. After 133 s one panicked with a nil pointer in Pebble's block cache. It should have recovered by itself (D3).

**Cause.** `pebble.Open` flushes the replayed log, which can start a compaction, and then lists the directory. If that fails, it frees its caches and releases its lock while the compaction runs. Record stores, catalogs and Raft logs share this code.

**Fix.** The scheduler grants no compaction until the open has succeeded, and then starts those that wait.

**Tests.** `TestCompactionsStartOnlyAfterASuccessfulOpen` panics without the fix. With it, no server of the same run exited in 500 s.

**Cost.** None.
