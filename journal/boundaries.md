# The core's boundaries, measured

**Problem.** A review of `9970e67` found that fixes had added files but no boundaries. `replication.Holder` had 174 methods in 40 files, the three most intricate packages had under 5% coverage from their own tests, and the simulator omitted the handshake. This entry checks each goal of that review against the tree, at `faee7db4` unless it names another commit.

| Goal | Measured | Result |
|---|---|---|
| Reads, writes, reconciliation, recovery and rebalancing are [separate packages](holder-packages.md) | 8 packages under `replication/`. By `go list`, they import only `replica` and `reconcile` of each other. The largest type, `Recoverer`, has 90 methods. | met |
| The rules for `NOT_FOUND` and `STORED` are small packages without I/O | `lookup/proof` and `announce/confirm` import no host, router or store, and each states 6 invariants. Their own tests cover 79% and 93% (`26fc64f8`). | met |
| The simulator's medians are within 15% of real sockets | [Within 4%](simulated-handshakes.md#after-prekeys-and-intents), as means of three seeds | met |
| Simulation tests are grouped by subject | 5 packages under `test/sim` | met |
| `make check` takes a minute | On 2 shared cores: 59 s with the packages built but no test binary, 21 s after a rebase, and 4 s unchanged | met |
| No code for peers of earlier releases | Packet format 1, `isSpreadUnsupported` and `AbandonedCount` are gone, and a hold is renewed by its own entry instead of a false join. Each remaining `codec.Extension` is in a stored format. | met |
| One pull queue | `recovery.pullQueue` starts the pulls of copies, verifications, suspects and dependencies. The results still go to four ledgers. | met, without one log |
| One table for unconfirmed ids | [`announce/backlog`](provider-backlog.md), 90% covered by its own tests. It has three senders instead of one scheduler. | met in part |
| Named states | See below | met in part |

## What the check found

- **The list of layers was false.** `docs/architecture.md` said that imports point down it. `admission` stood above four packages that import it, `store` above `config`, and `keyfilter` was missing. The imports were right and the list wrong. `TestImportsPointDownTheListOfPackages` now reads the list from the page, and failed with the old one.
- **Nothing checked the manual's links.** `TestLinksOfTheManualNameExistingFilesAndHeadings` does.
- **`compare --record` exited 0 without a report,** even after a wrong answer. It now prints the report and its verdict.
- **Repeated code.** Of the 200 longest runs of 6 or more lines that were added since `9970e67` and stand twice, most are imports or declarations of the same shape. Three pairs of tests repeated their set-up, and now share it. Two product pairs stay: 7 lines of error handling in two HTTP streams, and the interpolation search of `keyfilter` and `store/sorted`, which run on different layouts in the innermost loop of a read.

## Coverage

The state machines are still tested from `test/sim`, and not from their own directories. They need a router, a membership and other servers, and a mock of those would be a second simulator. So the rules moved into pure packages instead.

| Statements, `go test -cover` at `26fc64f8` | By own tests at `9970e67` | By own tests now |
|---|---|---|
| `announce` | 2.5% | 4%; `writer` 0%, `backlog` 90%, `confirm` 93% |
| `replication` | 2.4% | 0 to 4%; `replica` 23% |
| `lookup` | 4.7% | 6%; `proof` 79% |

The tests of `test/sim` cover 95% of the statements under `announce`, 97% under `replication` and 96% under `lookup` (`-coverpkg`, at `3b10e98a`).

## Named states

Recovery's rounds, filter pulls and repair have named states. A write's `IsRenewal`, `SendsOnlyLeases` and `IgnoresDigests` allowed eight combinations, of which four were used. They are now `writer.Mode`, with identical histories for seeds 1 to 6.

These structs of `internal/` still have 7 or more booleans:

| Type | Booleans | Kind |
|---|---|---|
| `lookup.server` | 13, and 8 at `c23e116a` | the state of its read has since got names |
| `reconcile.Session` | 11 | 8 are options that its callers combine |
| `writer.regionAttempt`, `lookup.directSearch` | 8, 7 | facts that accumulate in any order |
| `migration.planInput`, `config.Parameters`, `transport.CallOptions` | 8, 8, 7 | independent inputs |
