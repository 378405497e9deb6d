# Bug 155: a withdrawal missed ids that a running call had received

State: fixed

**Found by** a model's reading of the provider's code, as a lead. A model that tested the Go API and clients showed it on real processes.

**How it showed.** A program yielded ids to `ProvideStream` and then withdrew them. `Withdraw` returned 0, and the ids were provided for good. The same happened to the ids of a `Provide` beyond its first 16,384, also against a replacement.

**Cause.** A stream collects ids for 500 ms, or while it announces earlier ones, before it adds them to the catalog. `Provide` queues one chunk at a time.

**Fix.** Both keep those ids in a buffer from which a withdrawal discards its own, and which a replacement lists. A later occurrence in the stream provides the id again. Lines that are still in a pipe or a socket have not been received, so they count as later.

**Tests.** `TestWithdrawalFollowsTheIDsThatAStreamHasReceived` and `TestWithdrawalAndReplacementFollowTheIDsThatWaitForAnAnnounce` fail without the fix.

**Cost.** A withdrawal scans the buffers of running calls. A stream does not count a discarded id as accepted, and `Provide` reports it as not stored.
