# Bug 24: FOUND can omit a provider

State: partly fixed; the rest shown impossible

**Found by** a model's review of the journal and documents.

**How it showed.** Among saturated servers a lookup ended after F+1 replicas, without a provider on 3 other holders, and was not marked partial.

**Cause.** The mark rested on F+1 answers, as in [bug 62](bug-62-stale-found-not-partial.md).

**Fix.** A lookup with a provider ends early only once all but 2 replicas have replied, which include one of any 3 holders. It had also ended after F+1 answers and a hedge delay, and so omitted a provider on 3 distant holders of an idle network. A list that ends without an absence quorum is marked partial, as a hot key's cached list already was.

**What no fix can change.** A streamed line must leave before the other replicas answer, so a line with newer addresses follows it. Only a list at its limit is cached, and any such list omits providers. No record proves that its provider is alive, so dead ones can still outrank live ones there, as when both have only just started. These lists are marked, and break no promise.

**Tests.** Both cases of `TestListIncludesAProviderOnThreeHolders` fail without the fix. `TestListWithoutAnAbsenceQuorumIsPartial` has the mark. One test was [replaced](test-changes.md#reads-of-saturated-servers). `TestFirstStreamedProviderHasItsConfirmedAddress` shows what is left, and is expected to fail. Outside its marker, it requires the newer address in the final list.

**Cost.** Among saturated servers, a lookup of stored content sends 20 requests instead of at most 7 (simulator, 20 servers). With over 2 silent replicas, it ends half a request timeout after its last provider. The first provider comes no later.

## Running providers under dead ones

Ranked by expiry alone, a provider that visited an hour ago preceded one that always runs and renewed 20 h ago. In `TestListAtItsLimitIncludesTheRunningProviders`, 200 crashed providers displaced most of 12 running ones.

A lease now signs its provider's uptime in hours, and the rank is the expiry plus that uptime: a process that has run for some time is likely to run about as long again. The other options were rejected on paper.

| Option | Result |
|---|---|
| A lease's sequence minus the claim's serial, which are both clock readings | Needs no new field, but measures the age of the catalog. A desktop that runs for an hour each day would rank with a server. |
| Half of a page by expiry, and half by uptime | Needs two rankings for each key, and gives half of the page to visitors even if there are enough long-running providers. |
| An "offline" lease at a graceful stop | Misses every crash, and costs a renewal of the whole catalog at each stop. |
| Holders ask whether providers are online | Costs calls for each popular key, and tells other servers who provides it. |

The uptime is capped at the record lifetime, so a provider that has missed its renewal sinks to the rank of a new visitor by the time its record expires. It shares a varint with the address count: leases of earlier releases decode as 0 hours, and others grow by one byte.

A rank no longer only grows, and the highest records no longer expire last. So a cached ranking is built anew when one of its records expires or loses rank (`TestFirstPageRanksByUptimeUntilAnExpiryOrARestart`).

**Limits.** The uptime is the provider's own word, and a restart resets it. A provider gains rank only at its next renewal. Only the first page is ranked, which has 16 claims for a prefix read.
