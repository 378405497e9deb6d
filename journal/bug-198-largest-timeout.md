# Bug 198: the largest `--timeout` expired at once

State: fixed

**Found by** a model that tested Kubo, the adapter and the CLI under faults, as a lead.

**How it showed.** `find --timeout 2562047h47m16s` exited 4 without a lookup.

**Cause.** Adding the response margin overflowed.

**Fix.** The flag is limited so that the sum fits. The peer then refuses the value, and names its limit.

**Test.** `TestLargestTimeoutDoesNotExpireAtOnce` fails without the fix.

**Cost.** None.
