# Bug 222: one unconverted id stalled the renewal of v2 after a step back

State: fixed

**Found by** a model, as a lead from reading the provider; reproduced in the simulator.

**How it showed.** An old provider in serve-both could neither fill v1 nor convert one id. All 20 converted ids lapsed in v2.

**Cause.** Only the rotation of a required keyspace went on without a failed conversion.

**Fix.** A retained rotation does too, and leaves the omitted ids to its next lap.

**Tests.** `TestFailingConversionStallsNoRetainedRotation` fails without the fix.

**Cost.** None known.
