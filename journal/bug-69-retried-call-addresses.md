# Bug 69: a retried provide call lost its addresses

State: fixed

**Found by** two models, which tested the clients and the providers.

**How it showed.** A call that got 503 on a full disk got 200 when it was repeated, but its addresses were never used.

**Cause.** `admit` took a timestamp for applied as soon as it had seen it.

**Fix.** It keeps the highest timestamp that was saved and whose addresses were set apart from the highest that it has seen.

**Tests.** `TestRetriedProvideCallSetsItsAddresses`. The tester's `retried_call_loses_addresses.py` and `retried_provide_call_loses_addresses.py` pass, with and without the trigger.

**Cost.** None.
