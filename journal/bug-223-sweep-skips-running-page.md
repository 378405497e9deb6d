# Bug 223: a deferred sweep skipped the running page of a fill

State: fixed

**Found by** a model, as a lead from reading the provider; reproduced in the simulator.

**How it showed.** In prefer-new, an old provider restarted with 1,100 unconfirmed ids, and its first page of the fill took 14 s. The deferred ids of that page stayed out of v2, with a clean status.

**Cause.** The page left them to a sweep as soon as their leases were answered. The sweep left everything from the cursor on to the fill ([bug 203](bug-203-restart-ends-the-pacing-of-a-fill.md)), and the cursor had yet to pass that page.

**Fix.** A page adds all its retries when it ends, as the cursor passes it.

**Tests.** `TestDeferredSweepCoversTheRunningPageOfAFill` fails without the fix.

**Cost.** Such a retry waits for the rest of its page.
