# Bug 33: a paused provider booked a renewal that it never sent

State: fixed

**Found by** models that tested the migration and client histories.

**How it showed.** An old provider was paused across a step. Then 33 to 59% of its records lapsed, with no risk in its status.

**Cause.** Its overdue page was cancelled when the policy dropped the keyspace, but still advanced that keyspace's expiries. The new keyspace then inherited them.

**Fix.** The new keyspace inherits when the policy is adopted, as in [bug 32](bug-32-missed-step.md), and the page of a dropped keyspace records nothing. `Renew` had the same mistake: it recorded a full renewal although a best-effort or dropped keyspace had missed pages. A new schedule also starts sooner than its usual delay if an expiry is near.

**Tests.** `TestProviderThatWasPausedAcrossTheStepsRenewsInTime`, `TestProvidersKeepTheirAccountUnderRandomFaults`. The testers' `paused_provider_skips_renewal.py` and `paused_across_step_lapse.py`, in both directions, pass, with and without the trigger.

**Cost.** None.
