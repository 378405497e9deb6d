# Bug 97: a call's timeout left out its wait in the queue

State: fixed

**Found by** a model that tested readers and the Go API.

**How it showed.** With no server reachable, `provide?timeout=1s` took 42 s behind 64 other calls.

**Cause.** The timeout began with the write.

**Fix.** A waiting call ends once no announce has made progress for its timeout. Its ids are saved, reported as `UNCONFIRMED` and retried. Calls before a withdrawal that it must follow start beyond the limit. A call that starts just in time still gets a whole timeout for its write. The longest `Timeout` also overflowed, and ended a call after one attempt.

**Tests.** `TestQueuedCallEndsAtItsTimeoutAndKeepsItsOrder`, `TestLongestTimeoutOutlastsAnOutage`. The tester's `provide_timeout_excludes_queue.py` passes, with and without the trigger.

**Cost.** In an outage of over 15 s, waiting calls return `UNCONFIRMED`, where some were `STORED` later.
