# Bug 405: v1 writes can stop before v2 has every record

State: open

**Found by** a model's review of the journal and the documents.

**How it shows.** Without `await_complete`, v1 writes stop once the conversion is on schedule. If v2 then refuses a running provider's records, they lapse after 13 h instead of 26 h, though never before their confirmed expiry.

**Cause.** The stop waits only for a rate of conversion (`migration/completeness/schedule.go`). The rule was [loosened](proven-completeness.md#a-stop-that-fits-60-million-records) after the main job had missed new-only.

**Test.** `TestV2HasEveryRecordWhenV1WritesStop` is expected to fail. With development parameters, v2 lacks a third of 3,000 records at the stop. It does not run the later outage.
