# Bug 177: a renewal that resent its page stopped all later renewals

State: fixed

**Found by** a model that tested renewal, on real processes.

**How it showed.** With no fault, a provider with `max_announce_rate` of 100 kB/s and a lifetime of 40 s made calls of 1,000 ids. Its 8,000 `STORED` ids lapsed for 50 to 100 s. One id whose key was full had the same effect.

**Cause.** Below the 1,024 ids of [bug 123](bug-123-bulk-blocks-renewal.md), a page includes ids that are still being sent, so the digest of their replica set differs. So does that of a set with a full key, in every lap. The provider then resent the whole set, and the rotation waited for that. The bounds of [bug 150](bug-150-renewals-stall.md) ended only retries, not a running transfer.

**Fix.** A page's transfer ends at the same bound as its retries. Its leases have been sent by then. What is unconfirmed goes to the backlog with its last confirmed expiry, and no page waits for the backlog. A set that lacks only ids whose keys are full gets only those.

**Tests.** `TestPageTransferDelaysNoRenewal` and `TestFullKeyCausesNoResendOfOtherRecords` fail without the fix. The tester's `page_resends_catalog.py` passes with either trigger.

**Cost.** A transfer that was stopped starts again from the backlog, if the digests still differ; in a keyspace that is not required, in the next lap. Until the bound, the needless transfer still shares the link with the calls.
