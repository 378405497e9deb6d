# Bug 274: a retry that left its ids to a fill of v1 postponed their deadline

State: fixed

**Found by** a model that ran the test of [bug 239](bug-239-failed-renewal-postpones-a-fill.md) with other seeds. It was not shown on real processes.

**How it showed.** A throttled provider with a failed renewal restarted after `resume-v1-writes`. In 12 of 32 seeds, v1 lacked 2 to 191 of 1,500 ids at their last confirmed expiry.

**Cause.** A retry skips the ids that a fill has yet to pass, and gives their expiry to the schedule. The rate limit read that expiry only from the retry, which had then ended.

**Fix.** During a fill of v1, the rate limit also uses the earliest expiry of its schedule. A retry that skips v2 still renews the ids in v1, from which the deadline of v2 comes.

**Tests.** Seeds 16 and 31 of `TestFailedRenewalDoesNotPostponeTheFillDeadline` fail without the fix. With it, that case passes for all 32.

**Cost.** Such a fill exceeds `max_announce_rate` by more.
