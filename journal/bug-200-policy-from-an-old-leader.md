# Bug 200: a `wayfern-v1` leader reported a policy before it was enforced

State: fixed

**Found by** a model that tested the operator's tools, disks and pacing.

**How it showed.** After an election, `installed_policy` said prefer-new within the wait that the fix of bug 5 adds. In the simulator, a provider beyond a split then got `STORED` from v1 alone.

**Cause.** Only the governor, which the old software lacks, withheld such a policy.

**Fix.** A leader without a governor reports the previous policy while the latest adds a required keyspace and is not enforced. The simulator's old coordinators now have no governor either.

**Test.** `TestLeaderWithTheOldSoftwareReportsNoPolicyBeforeItIsEnforced` fails without the fix.

**Cost.** For up to 1.05 (L + G) after a step, such a leader can report the previous policy although its predecessor had reported the latest.
