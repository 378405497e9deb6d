# Bug 71: a restore reused serials after a fast clock

State: fixed

**Found by** a model that tested providers.

**How it showed.** After one start with a clock 8 hours ahead, a restored catalog gave new ids the serials of withdrawn ones, which were then renewed for ever.

**Cause.** Serials restart from the clock, or from the saved counter if that is later. Two starts from one backup then began at the same serial.

**Fix.** A counter that is ahead of the clock continues at a random distance below 2^44. By calculation, two runs of 50 million ids overlap with a probability of 6 in a million. Resetting the counter is unsafe, since ids may have its serials. Lease sequence numbers must rise, so they do not jump, and such a restore can repeat them.

**Tests.** `TestRestoredCatalogReusesNoSerialAfterAFastClock`. The tester's `serial_reuse_after_restore.py` passes, with and without the trigger.

**Cost.** None. The counter lasts for about two million such starts.
