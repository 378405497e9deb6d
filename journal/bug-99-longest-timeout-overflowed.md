# Bug 99: the longest timeout ended a lookup at once

State: fixed

**Found by** a model that tested readers and the Go API.

**How it showed.** `Find` with `Timeout: math.MaxInt64` ended at its first reply.

**Cause.** The deadline overflowed.

**Fix.** A timeout is cut to 73 years.

**Tests.** `TestLookupAcceptsTheLongestTimeout`. The tester's `find_with_max_timeout.py` passes, with and without the trigger.

**Cost.** None.
