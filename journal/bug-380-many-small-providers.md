# Bug 380: bulk announces of many small providers are slow

State: partly fixed

**Found by** a model that ran 20,000 peers on 124 machines of 4 cores, once, at `6739bd8b`.

**How it shows.** 12 million ids of 2,000 providers, offered in 75 s, take over 300 s. The median call lasts 201 s, with a timeout of 60 s.

**Cause.** Requests are small: 14.9 million `Store` calls of about 29 copies, and as many `Intent` and `Reserve` calls each. That costs over 100 µs a copy, where the benchmark has 15.

**Fix.** [A `Store` waits in its server](queued-stores.md), so most need no `Reserve`, and few are sent again. A retry no longer compares records that it has not sent. On the server, [small writes share an update](small-writes.md), which about halves their CPU time.

In one run at full size, with cheaper syncs too, 90% of the machines finished in 128 s instead of 245 for `6739bd8b` on the same machines, and 99.8% of all ids were `STORED`.

**What is left.** The ids are offered in 75 s. They take a `Store` and 0.7 intents for each server and keyspace. Waits of over 4 s still take `Reserve`s.

**Tests.** `test/sim/announce/queued_stores_test.go` counts the requests, and `group_commit_test.go` the syncs. `small-requests.json` shows the time on 4 cores, and `peak-faults.json` at full size; `make test` runs neither.

**Cost.** A full server keeps up to 8 MB of requests. It refuses up to 9% of the `Store`s of an overload, which are then sent again. A quorum can wait 4 s for such a server before it passes the queue.
