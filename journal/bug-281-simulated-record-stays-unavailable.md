# Bug 281: a simulated stored record stayed unavailable to old readers

State: not reached

**Found by** a model that ran seeds 920000 to 925999.

**How it showed.** With seed 925112, the checker reports `record_lost` for one id that was `UNAVAILABLE` three times and never found again. Only 7% of all lookups were answered, and none wrongly. `3fdd3c1` answers 8%, without a violation.

**Cause.** Not traced; it may be in the product or the checker. It has not been tried on real processes.

**Test.** `TestSeedWithFailingLookupsLosesNoRecord` is expected to fail.
