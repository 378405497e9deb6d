# Bug 335: a complete result had a record whose withdrawal no page showed

State: fixed

**Found by** three testers, which are models, at `6739bd8b`.

**How it showed.** A key had over 16 withdrawals, or over 256 withdrawn entries, and one replica had missed a withdrawal. The lookup was a complete `FOUND` with that record, although all other replicas had the withdrawal.

**Cause.** The reader took a claim as live unless a page showed its withdrawal. A page has at most 16, and none of a claim whose entry the server lacks.

**Fix.** A complete result has only settled claims. A claim is settled once a majority of the replicas, and at least F+1, have listed it or have reported no withdrawal of it. If too few have listed it, the reader sends the others a `WithdrawalCheck`, which they answer from their leases. A bulk lookup does the same. A bridge settles the claims of its exhaustive reply.

**Tests.** `TestLookupDropsClaimsWhoseWithdrawalsNoPageHas` and `TestOnlyClaimsOfAMinorityAreChecked` fail without the fix.

**Cost.** A lookup that finds a claim on a minority takes one more round, and names that claim to the other replicas. Other lookups send nothing more. A server of `6739bd8b` refuses the request as unknown, which counts as no withdrawal, and both sides log a warning at most once a minute. So the bug can show until most replicas are upgraded.
