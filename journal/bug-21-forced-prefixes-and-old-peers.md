# Bug 21: disclosures by fallback and by old peers

State: partly fixed; the rest shown impossible

**Found by** a model's review of the journal and documents.

**How it showed.** Three v2 replicas could make a new reader send a v1 prefix. In new-only, refused old readers and old providers sent multihashes.

**Cause.** The fallback to v1; an old reader's request that confirms its refusal; and conversions.

**Fix.** An old reader that has the refusing policy sends only a prefix.

The fallback stays. Since [bug 14](bug-14-small-provider-only-in-v1.md), content without a provider in v2 is always looked for in v1 while that is written, so three replicas add nothing for it. For stored content, one holder that answers in time prevents the fallback. Without it, a record whose v2 holders are down would be `UNAVAILABLE` although v1 has it.

Since holders [convert their records](proven-completeness.md#reads-without-v1), `skip_v1_reads` removes the fallback once v2 is complete. It is off by default.

**Impossible:** an old provider cannot compute a v2 position, so some upgraded peer must see its multihash. A policy that carried the salt would help only binaries that know the second hash, which are not old. An old reader without the policy must send its multihash or a prefix as before.

**Tests.** `TestRefusedOldReaderSendsNoMultihash`. `TestOldProviderSendsNoMultihashInNewOnly` is expected to fail.

**Cost.** None.
