# Bug 319: the status required v2 after a step back had dropped it

State: fixed

**Found by** seed 4330070 at `63ddc92c`, as `stored_with_too_few_holders`.

**How it showed.** v1 writes were resuming during a split, and v2 had too few servers, so the step back to serve-both went ahead at once and dropped v2. For 10 s the status still showed the earlier policy with v2 as required, while three announces were `STORED` in v1 alone. No lookup missed them, since no keyspace was marked complete.

**Cause.** The status shows the latest policy's predecessor until an added keyspace is enforced, and listed only the added one as unenforced. The lab's monitor had a fault of its own: it took every poll without a pending step as proof that no step had been issued, even one that showed the new phase. So it dated the step 10 s late.

**Fix.** The status also lists the keyspaces that the latest policy has dropped. The monitor and `lab/probe` count a poll only if it shows the phase that they have recorded. The policies themselves are unchanged.

**Test.** `TestStatusRequiresNoKeyspaceThatAStepBackHasDropped` failed before. With both changes the seed passes at `63ddc92c`, and the step's interval contains its true time. The monitor's change has no test of its own.
