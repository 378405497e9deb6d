# Bug 30: the checker cannot see some wrong answers

State: fixed

**Found by** a model's review of the journal and the documents.

**How it showed.** A `FOUND` that omits a `STORED` provider passes the checker. It also cannot see an outdated address or the lapse of a running provider's record, and the simulator has no quotas, unsynced writes or handshakes.

**Cause.** Its rules ask only whether a lookup found anything, and whether that was authentic.

**Fix.** Three rules judge every `NOT_FOUND`, and every `FOUND` that is not marked partial. A provider owes a renewal once it has run outside faults for a lease, a request timeout and its longest backoff.

| Rule | Mutation of the product | Violations in 484 lookups |
|---|---|---|
| `stored_provider_omitted` | the reader keeps only the first provider | 484 |
| `provided_record_lapsed` | no periodic renewal | 594 |
| `outdated_address` | no renewal after a start at a new address | 46 |

A failed withdrawal used to end the checks of all renewals of its provider, and now ends only those of its ids. Seeds 1 to 300 had no violation with these rules.

Simulated stores now have the default quotas, though seeds write too little to reach them. Unsynced writes are not simulated: `kv.Database` returns and shows only durable updates, so they exist only below it, where the disk store's power-loss tests cover them. Handshakes are still tested only on real sockets. The 798 reports of [the run that lost histories](hundred-machines.md) were not examined.

**Tests.** `TestCheckerReportsEachRemovedMechanism`, and 13 cases of `TestRuleBoundaries`.

**Cost.** Three more builds in the mutation test.
