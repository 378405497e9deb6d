# Bug 358: concurrent lists each send the ids of all others

State: open

**Found by** a model that tested a provider on real processes.

**How it shows.** Eight concurrent lists take 101 s, against 15 s one after another.

**Cause.** A list's sweep sends every id between its first and last serial, and concurrent lists interleave their serials (`announce/bulk.go`, `pager.go`).

**Test.** `TestConcurrentListsSendEachEntryOnce` is expected to fail. Two lists of two chunks each send 39% more entries than they have.
