# Bug 98: an interrupted stream reported no accepted ids

State: fixed

**Found by** a model that tested readers and the Go API.

**How it showed.** A canceled `ProvideStream`, or a list during a SIGTERM, ended with 0 accepted ids although thousands stayed provided.

**Cause.** After an error it returned the result of its last flush.

**Fix.** It returns the latest progress, and a cancellation waits for the catalog write in flight. A model that tested this fix found that a stop still left that write uncounted, so `Close` waits for it too.

**Tests.** `TestCanceledStreamCountsItsAcceptedIDs`, `TestStreamCountsTheWriteDuringWhichItsPeerStops`. The tester's `canceled_stream_reports_nothing.py` and `provide_list_during_shutdown.py` pass, with and without the trigger.

**Cost.** A cancellation may wait for one fsync.
