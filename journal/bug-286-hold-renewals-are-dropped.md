# Bug 286: a hold could end after 1 h instead of 49 h

State: fixed

**Found by** a model's review of the code.

**How it showed.** With 3 suspects, and a changed counter in 6 or more keyspaces in every epoch, the hold ended after `write_grace`. Servers use two keyspaces, but faulty ones can renew in seven.

**Cause.** So that earlier releases would apply it, a renewal of a hold was written as a join, an expiry and a suspicion. That took two of the entry's seven `Changes`, and was silently omitted if they did not fit.

**Fix.** An entry lists the renewed holds in a field of their own, without a limit, at 2 to 4 bytes each instead of over 100. The churn meter no longer has to tell false expiries from real ones. The way in which `Changes` apply is as before, so stored logs replay to the same state, and snapshots are unchanged.

Storing the end of each hold, and no renewals, was considered. That end depends on reports that only the leader has, and on later suspects, so it would be rewritten as often, and snapshots would need a migration.

**Tests.** `TestHoldLastsAHorizonWhileEveryKeyspaceChanges` measured 1 h before the fix. `TestStoredRenewalProlongsAHold` replays the earlier form.
