# Bug 103: shedding ended lookups with a long timeout

State: fixed

**Found by** a model that tested readers and the Go API.

**How it showed.** While servers shed reads, lookups with a timeout of 60 s ended after 2 s.

**Cause.** The third refusal ended every lookup. A lookup also never asked a replica again that had refused it.

**Fix.** With a timeout above 10 s, it pauses for a request timeout, draws a new priority and asks again.

**Tests.** `TestLookupWithALongTimeoutOutlastsShedding`. The tester's `long_timeout_is_shed.py` passes, with and without the trigger.

**Cost.** One or two refused reads for each such lookup and request timeout.
