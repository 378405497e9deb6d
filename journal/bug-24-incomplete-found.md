# Bug 24: FOUND can omit a provider

State: partly fixed

**Found by** a model's review of the journal and documents.

**How it showed.** Among saturated servers a lookup ended after F+1 replicas, without a provider on 3 other holders, and was not marked partial.

**Cause.** The mark rested on F+1 answers, as in [bug 62](bug-62-stale-found-not-partial.md).

**Fix.** Such a list is marked partial, as a hot key's cached list already was. The early end stays, since reading 18 replicas would triple the load of saturated servers. A first streamed line is followed by one with newer addresses. No record shows whether its provider is alive, so dead ones can still outrank live ones in a list at its limit, which is marked.

**Tests.** `TestListWithoutAnAbsenceQuorumIsPartial`. `TestLookupAmongSaturatedServersFindsAProviderOnThreeHolders` requires the mark, and is expected to fail for the provider.

**Cost.** As for bug 62.
