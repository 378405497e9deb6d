# Bug 408: a planted claim hides the loss of a v2 record from its provider

State: open

**Found by** a model's review of the journal and the documents.

**How it shows.** A faulty member stores a provider's claim under a position with the same first 64 bits. If every true copy is then lost, renewals still succeed, so the provider does not send the record again. Readers discard the planted entry.

**Cause.** A v2 claim does not sign its position, and a renewal compares only 64 bits of it (`replication/writepath/extend.go`).

**Test.** `TestRenewalRestoresALostRecordBesideAPlantedClaim` is expected to fail. Its set-up shows that the renewal restores the record without the planted claim.
