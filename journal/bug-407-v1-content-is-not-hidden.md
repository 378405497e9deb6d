# Bug 407: content that was ever written to v1 is not hidden

State: open

**Found by** a model's review of the journal and the documents.

**How it shows.** Any member can copy v1 records with their multihashes, and match them with v2 records. A provider that is cut off across the step to new-only still renews in v1, and withdrawals there show the regions of its ids.

**Cause.** A claim is the same in both keyspaces, so that holders can convert it, and reconciliation answers every member (`replication/reconcile/answer.go`).

**Test.** `TestServerThatJoinsInNewOnlyLearnsNoMultihash` is expected to fail. The renewals and withdrawals have none.
