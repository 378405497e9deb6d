# Bug 121: provide list was cut off for a slow reader

State: fixed

**Found by** a model that tested the clients and connectors.

**How it showed.** With a consumer of 200 lines/s, the list ended after about 67,500 of 200,000 ids.

**Cause.** Each part of 16,384 ids had a write deadline of 30 s.

**Fix.** A listing has no deadline. Only callers that may change the process can ask for one.

**Tests.** `TestListingWaitsForASlowReader`. The tester's `slow_list_reader_is_cut.py` passes, with and without the trigger.

**Cost.** A stalled reader holds about 1 MB until it disconnects.
