# Bug 111: the stop of a refused duplicate unlisted the original

State: fixed

**Found by** a model that tested the servers.

**How it showed.** A copy of a running server was refused and got SIGTERM. The original lost its listing and was unready.

**Cause.** The copy's `Leave` had the original's incarnation and a higher counter.

**Fix.** That of [bug 38](bug-38-leave-hides-rollback.md): such a process sends no `Leave`.

**Tests.** `TestStopOfARefusedDuplicateKeepsTheOriginalListed`. The tester's `duplicate_leave_unlists_original.py` passes.

**Cost.** None beyond that of bug 38.
