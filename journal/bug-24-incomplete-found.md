# Bug 24: FOUND can omit a provider

State: partly fixed; the rest shown impossible

**Found by** a model's review of the journal and documents.

**How it showed.** Among saturated servers a lookup ended after F+1 replicas, without a provider on 3 other holders, and was not marked partial.

**Cause.** The mark rested on F+1 answers, as in [bug 62](bug-62-stale-found-not-partial.md).

**Fix.** A lookup with a provider ends early only once all but 2 replicas have replied, which include one of any 3 holders. It had also ended after F+1 answers and a hedge delay, and so omitted a provider on 3 distant holders of an idle network. A list that ends without an absence quorum is marked partial, as a hot key's cached list already was.

**What no fix can change.** A streamed line must leave before the other replicas answer, so a line with newer addresses follows it. Only a list at its limit is cached, and any such list omits providers. No record shows whether its provider is alive, so dead ones can outrank live ones there. These lists are marked, and break no promise.

**Tests.** Both cases of `TestListIncludesAProviderOnThreeHolders` fail without the fix. `TestListWithoutAnAbsenceQuorumIsPartial` has the mark. One test was [replaced](test-changes.md#reads-of-saturated-servers). Two tests show what is left, and are expected to fail: `TestListAtItsLimitIncludesTheRunningProviders`, where 200 crashed providers displace most of 12 running ones, and `TestFirstStreamedProviderHasItsConfirmedAddress`. Outside their markers, they require the partial mark and the newer address in the final list.

**Cost.** Among saturated servers, a lookup of stored content sends 20 requests instead of at most 7 (simulator, 20 servers). With over 2 silent replicas, it ends half a request timeout after its last provider. The first provider comes no later.
