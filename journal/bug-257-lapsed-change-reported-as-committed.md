# Bug 257: a lapsed change was reported as committed

State: fixed

**Found by** a model that tested the operator's commands.

**How it showed.** A coordinator crashed for 25 s as `remove-coordinator` started. The change lapsed for good, but the command ended with "committed, but not yet signed".

**Cause.** The message assumed that a proposal waits for its signatures without a limit.

**Fix.** It says that the change was not seen in force, that it lapses, and how to check it. The exit code was already 4. The lapse itself is intended, since a late revision could shorten a retention; so the tester's script, which checks only for the lapse, still reports it.

**Tests.** `TestChangeThatIsNotInForceIsNotReportedAsCommitted` fails without the fix.

**Cost.** None.
