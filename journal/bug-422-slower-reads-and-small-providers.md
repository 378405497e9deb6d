# Bug 422: prefix reads after a bulk announce and small providers became slower

State: open

**Found by** a model that [compared commits](leads.md#prefix-reads-after-a-bulk-announce).

**How it shows.** After a bulk announce, a server answers 3,900 to 11,700 prefix reads a CPU second, against 11,500 to 15,000 at `9970e67`. Small providers take 36 ms an id, against 13.

**Cause.** Not traced. The reads probably meet a store before the merge that they trigger (`store/disk/read_cost.go`).

**Test.** `capacity.json` and `announce.json`, which `make test` does not run.
