# Bug 102: a replacement missed a queued call

State: fixed

**Found by** a model that tested readers and the Go API.

**How it showed.** An id whose call waited in the announce queue was added after `provide --replace` had ended.

**Cause.** `ReplaceProvided` listed only the catalog.

**Fix.** It also withdraws the ids of waiting calls, and lists the catalog only after the edits of running ones.

**Tests.** `TestReplacementOverridesAQueuedCall`. It replaces the tester's `replace_misses_queued_call.py`, whose set-up requires 64 withdrawn ids and now ends in a harness error, because 65 are withdrawn. The test has the same 64 running calls and one that waits, and requires 65 withdrawals and only the list in the catalog after all calls have ended. The script's control passes. A model that did not write the test judged it as strict on the result, though without real processes and a disconnect, and found that the script passes once it expects 65.

**Cost.** During an outage a replacement waits until the queued calls have started.
