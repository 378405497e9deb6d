# Bug 11: a withdrawn record lapses earlier in one keyspace

State: not reached

**Found by** a model's review of the journal and the documents.

**How it showed.** (a) Each keyspace has its own cursor, so a withdrawn record can lapse in one up to a re-announce interval before the `expires_at` that a reader saw in the other. (b) After `record_lifetime` is lowered, it can outlast the new lifetime.

**Cause.** A withdrawal only stops renewals.

**Fix.** None yet.

For (a), a withdrawal could extend both keyspaces to the later expiry. That was designed but not built. It keeps withdrawn content findable for longer, and sends up to 40 unpaced requests for each id, under leases of scattered serials. It also needs a saved retry, and an old provider's conversions by serial. A provider that stops leaves the same difference, and no write can prevent that.

(b) cannot be fixed. A holder and a reader that are cut off see the same signed lease whether or not the id was withdrawn, and must serve it.

**Tests.** `TestWithdrawnRecordLastsEquallyLongInBothKeyspaces` is expected to fail. The bug has no script.

**Cost.** None.
