# Bug 104: `Leave` outlasted its timeout

State: fixed

**Found by** a tester (a model) of the readers.

**How it showed.** A stop with a timeout of 600 ms took over 1 s while one server was paused.

**Cause.** `Holder.Leave` replaced the caller's timer with one of half a request timeout for the records outside its keys.

**Fix.** Each call keeps one timer. Bug 35 has the rest of the change.

**Tests.** `TestLeaveEndsAtItsTimeout` takes 1.2 s of its 300 ms without the fix. `leave_overruns_timeout.py` and its control pass.

**Cost.** None.
