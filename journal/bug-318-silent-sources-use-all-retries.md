# Bug 318: retries of removed sources keep a lookup from seeing a closed gap

State: fixed

**Found by** `TestMembershipCommandsRestoreAbsence`, which failed in about 1 run of 20.

**How it showed.** A lookup that began before a waiver reached the joiners stayed `UNAVAILABLE` until its timeout, with "5 new to the key, with earlier replicas unread". The next lookup ended at once. No answer was wrong.

**Cause.** A failing lookup may repeat about one read a second. With fewer than F+1 listed sources it also retries the removed ones, and did so before it polled the replicas with gaps. Eight dead sources took the whole budget. The only request beyond the budget asked for the view, which neither a waiver nor a finished copy changes. So the lookup saw a closed gap only within its first 2 s, and the test failed when the waiver took longer.

**Fix.** That request now reads the uncounted replica that was read longest ago. If it has caught up, the lookup reads two more at once.

**Test.** `TestRunningLookupEndsSoonAfterAWaiver`. Without the fix, the lookups that are 2, 5 and 15 s old at the waiver last for their whole minute. With it, all end within 2.5 s.
