# Bug 21: disclosures by fallback and by old peers

State: partly fixed; the rest shown impossible

**Found by** a model's review of the journal and documents.

**How it showed.** Three v2 replicas could make a new reader send a v1 prefix. In new-only, refused old readers and old providers sent multihashes.

**Cause.** The fallback to v1; an old reader's request that confirms its refusal; and conversions.

**Fix.** An old reader that has the refusing policy sends only a prefix.

The fallback stays. Since [bug 14](bug-14-small-provider-only-in-v1.md), content without a provider in v2 is always looked for in v1 while that is written, so three replicas add nothing for it. For stored content, one holder that answers in time prevents the fallback. Without it, a record whose v2 holders are down would be `UNAVAILABLE` although v1 has it.

**Impossible:** an old provider cannot compute a v2 position, so a bridge must see its multihash. An old reader without the policy must send its multihash or a prefix as before.

**Tests.** `TestRefusedOldReaderSendsNoMultihash`. `TestOldProviderSendsNoMultihashInNewOnly` is expected to fail.

**Cost.** None.
