# Bug 125: an old provider converts its whole catalog at once at a phase step

State: fixed

**Found by** a model that tested client histories.

**How it showed.** At the step to prefer-new, an old provider with 20,000 ids sent 2.7 to 3.5 MB to three bridges within 2 s, 22 to 29 times its even rate. That is about 7% of the bytes that fill v2.

**Cause.** The fill goes in the order of v2 positions, which is unknown until every id is converted.

**Fix.** The rotation converts the catalog in even chunks over a sixth of the re-announce interval, or of the time to the fill's deadline if that is shorter. A stream of over 16,384 ids ([bug 156](bug-156-short-stream-converts-all.md)), `Peer.Renew` or an address change in that time needs the order at once, and converts the rest without pacing.

**Tests.** `TestConversionAtAPhaseStepIsPaced`.

**Cost.** An old provider with 64 ids or more begins to fill v2 up to 3.7 hours later. The fill's deadline is unchanged.
