# Bug 11: a withdrawn record lapses earlier in one keyspace

State: fixed for withdrawals; open for a provider that stays offline

**Found by** a model's review of the journal and the documents.

**How it showed.** (a) Each keyspace has its own cursor, so a withdrawn record can lapse in one up to a re-announce interval before the `expires_at` that a reader saw in the other. (b) After `record_lifetime` is lowered, it can outlast the new lifetime.

**Cause.** A withdrawal only stops renewals.

**Fix.** A [signed withdrawal](signed-withdrawals.md) hides the record in both keyspaces. The rest of this entry is about a withdrawal at expiry, which was the only kind.

**Fix of (a).** While a provider writes two keyspaces, a withdrawal saves its ids with a final expiry: the highest that the provider has signed, but at most `record_lifetime` ahead. Leases with that expiry go to the holders in both keyspaces, one region at a time, and are retried across restarts until the required keyspaces acknowledge them. No entry is sent.

**What cannot be fixed.** For (b), a holder and a reader that are cut off see the same signed lease whether or not the id was withdrawn, and must serve it. Such leases are not made equal either, since that would extend a withdrawn record beyond the new lifetime. And a provider that stays offline leaves two expiries, because writes to two replica sets are not atomic.

A model that tested the operator's tools showed that those two also differ by a recent rise of `record_lifetime`: 3,555 s, from 40 s to 1 h (`raised_lifetime_expiries.py`). One keyspace must get the longer lease first. Renewing both at once would only shorten the time in which a stop has that effect, and would make all providers renew together. No `STORED` expiry is missed.

**Tests.** `TestWithdrawnRecordLastsEquallyLongInBothKeyspaces`, `TestFinalLeasesOutlastAnOutageAndARestartOfAnOldProvider`. `TestWithdrawnRecordLapsesWithinALoweredLifetime`, which passes with a signed withdrawal. `TestStoppedProviderLapsesInBothKeyspacesTogetherAfterARaisedLifetime` is expected to fail.

**Cost.** While two keyspaces are written, a withdrawn record lasts up to a re-announce interval longer, within `record_lifetime`. A batch of withdrawals costs one `Extend` to each holder in each keyspace, and an old provider converts those ids again.
