# Bug 406: `skip_v1_reads` and waivers give up records

State: open

**Found by** a model's review of the journal and the documents.

**How it shows.** With `skip_v1_reads`, an `UNCONFIRMED` record that only v1 has is `NOT_FOUND` for new readers until the next refresh. After `waive-provider`, that provider's records can be `NOT_FOUND`. `waive` and `declare-crashed` give up the records that only the missing servers hold. None of this happens by default.

**Cause.** Each of these lets a reader prove absence without asking servers that may have the record (`lookup/fallback.go`, `migration/passes.go`). That is their purpose, and an operator chooses them.

**Test.** `TestReaderWithSkipV1ReadsFindsARecordThatOnlyV1Has` is expected to fail. The three commands have none.
