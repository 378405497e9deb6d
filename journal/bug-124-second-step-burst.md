# Bug 124: a step back and forward resent whole regions at once

State: fixed

**Found by** a model that checked client histories.

**How it showed.** An old provider added 30 ids to 10,000 between a step back and the next step forward. It then sent 13 to 16 MB within seconds.

**Cause.** One small page that lacked no record ended the small pages. The next had the rest of its region, and every replica set that lacked one record was resent.

**Fix.** Pages stay small for the whole lap that fills a keyspace.

**Tests.** `TestStepBackAndForwardResendsAtThePaceOfTheRenewal`: the busiest second had 3.8 MB before, and may now have 0.3 MB. The tester's `second_step_resends_catalog.py` passes, with and without the trigger.

**Cost.** That lap sends an `Extend` for every page of 64 ids or more, instead of one for each region.
