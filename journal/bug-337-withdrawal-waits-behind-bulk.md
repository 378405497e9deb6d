# Bug 337: one withdrawal waited minutes behind a bulk one

State: fixed

**Found by** a model that reviewed the code, and models that tested real processes.

**How it showed.** Under `max_announce_rate`, a record was returned for minutes after its withdrawal. The withdrawal of a list that was not yet sent first uploaded it.

**Cause.** One pass over all pending withdrawals ran at a time, and in v2 a confirmation needed the entries.

**Fix.** The rows of a call of up to 256 ids are marked as urgent. Their first attempt starts within a second, beside any other, and their retries have a pass of their own, also after a restart. A confirmation needs no entry.

**Tests.** `TestSingleWithdrawalDoesNotWaitForABulkOne` fails without the fix. `TestWithdrawalOfAnUnsentListUploadsNothing` covers the list.

**Cost.** Two more reads of the catalog for a small call. Entries that v2 lacks follow only for 4,096 ids at a time, which widens [bug 385](bug-385-withdrawal-without-entry-is-not-copied.md).
