# Bug 401: a slow clock gave a withdrawal an earlier expiry than its lease

State: fixed

**Found by** a model that tested real processes.

**How it showed.** A provider's clock was behind. It sent a withdrawal just after a start, when it had reached only 2 servers. A replica that had missed it returned after the withdrawal's expiry, and the record was `FOUND` again.

**Cause.** A provider uses the servers' time only once F+1 of them have answered. Its leases had that time, and the withdrawal had the local one.

**Fix.** A withdrawal also outlasts the highest expiry that the catalog has signed, up to a lifetime after the median clock of the servers that have answered. Without that limit, one refused lease from a fast clock would make servers refuse every later withdrawal.

**Tests.** `TestWithdrawalOutlastsTheLeasesThatServersAccept` fails without the fix.

**Cost.** None.
