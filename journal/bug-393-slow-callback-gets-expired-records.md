# Bug 393: a slow caller of the Go API got expired records

State: fixed

**Found by** a model that tested the clients.

**How it showed.** With a lifetime of 20 s and an `onResult` that took 1 s, 19 of 40 results of `FindStream` were `Found` with records that had expired 3 to 20 s earlier.

**Cause.** Up to 256 finished lookups waited for the callback, and nothing checked them afterwards. `Find` with a blocking `OnProvider`, and `FindProvidersAsync` with a slow receiver, had the same gap.

**Fix.** Each checks the expiry when it passes a record on, and repeats the lookup if one has expired. Dropping the record would hide a provider that has renewed it. A stream keeps its turn during that lookup, since a second wait could outlast the new result too.

**Tests.** `TestExpiredResultIsLookedUpAgainAtItsTurn`, `TestBlockingOnProviderGetsNoExpiredRecord`, `TestProviderIsNotSentAfterItsExpiry`, `TestSlowReceiverGetsTheRenewedRecord`.

**Cost.** A further lookup, with its own timeout, if a record expires while the caller blocks.
