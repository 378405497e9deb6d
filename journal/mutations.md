# Showing that the checker can fail

A run without violations says little unless a broken network would have some. The checker's own tests use synthetic histories, so they do not show that the runner records a real defect.

`test/mutation` builds `wayfern-lab` with one mechanism removed through `go build -overlay`, and simulates a scenario that the unmodified binary passes. A switch in the product was rejected, since it would ship. Each replacement must match its source exactly once, so a refactoring fails the test instead of disabling it.

## Results

From `go test -count=1 -v ./test/mutation`. The counts are the same on every machine, but move with the code. The run took 14 to 20 s and about 3 CPU minutes, builds included, on a shared 32-core guest.

| Removed | What the scenario needs | Violations | Lookups |
|---|---|---|---|
| lease | Readers cut off with a key's 20 replicas, while the other side replaces them and stores the key | 57 `missing_in_split` | 84 |
| coverage | All 20 holders cut off for longer than the suspected-split hold | 127 `missing_in_split` | 211 |
| fencing | Writers with a cached view of a distant region, half of which joiners have since taken over | 34 `stored_record_reported_missing` | 131 |
| settled acknowledgements | Servers cut off with their readers and displaced by joiners within one lease (10 s) | 76 `missing_in_split` | 82 |
| repair | A record on 3 holders loses 2, with all coordinators down | 1 `under_replicated` | 131 |
| bridged reads (the bridge answers "absent") | Records announced in new-only, a step back, old readers | 172 `missing_after_step_back` | 230 |
| bridged writes (the bridge confirms without writing) | An old provider in new-only with v2 complete, new readers | 20 `stored_record_reported_missing` | 230 |
| the reader's check of claims | Two servers forge claims | 144 `provider_never_announced` | 162 |
| the reader's check of leases | Two servers forge leases | 69 `address_never_announced`, 43 `unsigned_expiry`, 147 `provider_never_announced` | 162 |

## What the scenarios had to avoid

These were reasoned from the code, not run in the weaker form.

- **Fencing** is removed in three places: the server's epoch and fence check, its check that it is a replica, and the writer's retry under a newer view. A reachable server hands the writer the newer view, so each hides the loss of the others. The fence that a copying successor sets is therefore not shown to be necessary by itself. The writers' ids lie in another region, because heartbeats keep the view of their own region fresh.
- **Repair** has a twin in catch-up: when a holder is removed, its successor copies the record, which restores 3 holders. Hence no coordinators. The checker reports a thin record once, so the count is 1.
- **Settled acknowledgements**: peers that join during a partition reach all sides, and would fence the old servers. So the joiners are stopped first and return with wiped disks.

## What failed

- The first mutation of bridged writes had the old provider write v1 instead. It gave no violation: the policy no longer names v1, so the write was disabled and reported `UNCONFIRMED`. The mutation moved into the bridge.
- Three scenarios first failed on the unmodified binary, without a violation: `run` requires some lookup outside faults. Each now starts with a calm moment.
