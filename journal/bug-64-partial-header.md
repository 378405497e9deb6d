# Bug 64: lists that were cut short lacked their header

State: fixed

**Found by** a model that tested the clients and connectors.

**How it showed.** A filtered list was cut from 150 to 100 providers, and a stream ended at a SIGTERM, both without `Wayfern-Partial`.

**Cause.** Only the lookup's own result set the header.

**Fix.** Dropping a record at the limit sets it, and so does an error after a stream has begun.

**Tests.** `TestListThatIsCutShortIsMarkedPartial`. The tester's `partial_header_missing.py` and `stream_cut_without_trailer.py` pass, with and without the trigger.

**Cost.** None.
