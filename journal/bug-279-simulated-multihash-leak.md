# Bug 279: a simulated new peer sent multihashes that it should withhold

State: not reached

**Found by** a model that ran seeds 920000 to 925999.

**How it showed.** With seed 924278, the checker reports `multihash_leaked` 40 times. `3fdd3c1` has the same result.

**Cause.** Not traced; it may be in the product or the checker. It has not been tried on real processes.

**Test.** `TestSeedWithASplitLeaksNoMultihash` is expected to fail.
