# Bug 250: a test of the send buffer failed under load

State: fixed

**Found by** a model that ran the real-time tests on starved cores. With 20 processes on one core and the race detector, `TestSilentHostsDoNotRefillSendBuffer` failed 55 of 60 runs.

**Cause.** Its live host answered once, before 12,000 writes to offline hosts. If those took over a second, the socket rightly counted it as silent too.

**Fix.** The host answers in each of the 20 iterations. The product is unchanged.

**Tests.** It passed 60 of 60 such runs, and 120 of 120 with 60 processes. It still fails if the limiter never activates, or ignores an answer. `TestSendLimiterAdmission` now requires, without a real clock, that unanswered writes are admitted for the whole second.

**Cost.** None.
