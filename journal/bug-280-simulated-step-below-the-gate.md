# Bug 280: a simulated step to new-only missed its gate

State: not reached

**Found by** a model that ran seeds 920000 to 925999.

**How it showed.** With seed 924122, the checker reports `gate_not_met` for the step to new-only. `3fdd3c1` has no violation with that seed. It may be [bug 7](bug-7-steps-on-the-wrong-side-of-the-gate.md).

**Cause.** Not traced; it may be in the product or the checker. It has not been tried on real processes.

**Test.** `TestSeedStepsToNewOnlyAtItsGate` is expected to fail.
