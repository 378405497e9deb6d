# Bug 167: an old provider took more than an interval to fill v2

State: fixed

**Found by** a model that ran the simulator's tests with other seeds ([bug 26](bug-26-seed-dependent-tests.md)).

**How it showed.** Over round trips of 600 ms, with a re-announce interval of 60 s, the last of 4,000 ids reached v2 about 75 s after the step to prefer-new. That missed the limit of 75 s in 2 of 24 seeds. No record expired, since the fill has a deadline of its own.

**Cause.** Since [bug 125](bug-125-conversion-burst.md), the conversions take a sixth of the interval. The fill then took a whole one.

**Fix.** The fill is shorter by the time for which the pacing has postponed it.

**Tests.** Seed 3 of `TestNewKeyspaceIsFilledWithinOneIntervalOverSlowLinks` fails without the fix. With it, 24 seeds pass.

**Cost.** An old provider fills v2 at a rate that is up to a fifth higher.
