# Bug 176: a relay repeated a request after its caller's deadline

State: fixed

**Found by** a model that tested the fixes of deadlines and paging.

**How it showed.** With `request_timeout=30s` and two successive link outages, a multihash reached 20 v1 stores in new-only, 8 s after its provider had been killed.

**Cause.** `Relay` has the timeout of its first transmission, and the relay counted it from the arrival.

**Fix.** The relay forwards for at most the time that the transport says its caller will still wait. That is the request's deadline plus the wait for the relay's own reply.

**Tests.** `TestRelayForwardsOnlyForTheTimeThatItsCallerHasLeft` fails without the fix. The tester's `relay_outlasts_deadline.py` passes.

**Cost.** None.
