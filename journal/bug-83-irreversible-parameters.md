# Bug 83: `network set` accepted values that could never be undone

State: fixed

**Found by** four testers (models), of the operator's tools, the coordinators, the servers and stress.

**How it showed.** After `renew_interval=1ms`, `max_peer_request_rate=1` or `max_subnet_request_rate=1`, no leader was stable and no command committed. Revisions override the files, so restarts did not help.

**Cause.** A change was checked only against the ranges of a file. The renewal interval is also Raft's election timeout, and the rates applied to Raft.

**Fix.** The rates exempt coordinators (bug 74). `change_limits.go` gives a range to every parameter on the path of a command: also the epoch interval, the lease, the request timeout, and the upkeep intervals that could occupy every peer. The error names the range. The value of the leader's own file is always allowed, so a network that was founded with shorter timers can return to them.

**Tests.** `TestChangesThatCouldNotBeUndoneAreRefused`. The testers' scripts `short_renew_interval_is_irreversible.py` (two of that name), `low_request_rate_is_permanent.py` and `low_subnet_request_rate_is_permanent.py` pass. Each control passes too.

**Cost.** Some workable values are refused too, such as `renew_interval=500ms` in a network that was founded with more.
