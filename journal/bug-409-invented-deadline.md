# Bug 409: an invented deadline creates a record without a filter entry

State: open

**Found by** a model's review of the journal and the documents.

**How it shows.** A faulty provider or member stores a record with a deadline that no majority has granted. Key filters lack its key, so it is `NOT_FOUND` once its holders are lost or cut off. With `start_small_quorum`, readers can miss it anyway, and 12 faulty servers can deny a record.

**Cause.** Deadlines are not signed, so a holder believes the writer (`replication/writepath/deadlines.go`).

**Test.** `TestRecordWithAnInventedDeadlineIsNotMissingInASplit` is expected to fail. `start_small_quorum` has none.
