# Bug 125: an old provider converts its whole catalog at once at a phase step

State: not reached

**Found by** a model that tested client histories.

**How it showed.** At the step to prefer-new, an old provider with 20,000 ids sent 2.7 to 3.5 MB to three bridges within 2 s, 22 to 29 times its even rate. That is about 7% of the bytes that fill v2.

**Cause.** The fill goes in the order of v2 positions, which is unknown until every id is converted.

**What was done.** Only the test. Pacing the conversions delays the fill by as long, so it needs a share of the fill's deadline.

**Tests.** `TestConversionAtAPhaseStepIsPaced` is expected to fail.
