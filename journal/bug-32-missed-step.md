# Bug 32: a provider that missed a step renewed only one keyspace

State: fixed

**Found by** models that tested the migration and client histories.

**How it showed.** A provider was stopped while a keyspace became required. After its return, one reader version got `NOT_FOUND` for most of its ids for up to a re-announce interval, and `provide status` exited 0.

**Cause.** A new keyspace takes its deadline from the earliest expiry in the other. The provider noticed a policy only at its next periodic check, and by then it had renewed the other keyspace.

**Fix.** The provider follows a policy as it is adopted, before a reply under it can confirm anything. A keyspace whose best-effort writes failed gets the same deadline. A schedule is dropped only when a policy is adopted, so a restart with an older saved policy keeps it. Readers rely on a keyspace alone no sooner than a horizon after the step, which is later than that deadline.

A first version made the buckets without ids count towards a page's due time. That piled renewals up at 1.85 times their mean, so they now take the expiry of the next id instead.

**Tests.** `TestProviderThatMissedAStepFillsTheRequiredKeyspaceAtOnce`, `TestFillDeadlineSurvivesARestartWithAnOlderPolicy`, and `TestProvidersKeepTheirAccountUnderRandomFaults`. The last stops, pauses and cuts off providers while phases and parameters change, and compares their status with the servers' disks every second. It failed for 4 of 6 seeds before, and passed for 30 of 30 after; `-provider-seeds` sets their number. The testers' `returning_provider_misses_required_keyspace.py`, in both directions, and `offline_across_step.py` pass, with and without the trigger.

**Cost.** A provider whose records are overdue fills the keyspace without pacing, as it already renewed them.
