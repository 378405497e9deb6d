# Bug 52: urgent requests doubled a server's deferred keys

State: fixed

**Found by** a model that tested stress and request guards.

**How it showed.** About 20 `Reconcile` requests of 23 bytes hung a server that was deferring a copy.

**Cause.** `expediteCopies` subtracted each caller's set from the deferred keys. A difference of n sets of 2 nodes can have 2^n nodes.

**Fix.** An urgent request ends every deferral that it touches, so no caller's set is kept. A request's set has at most 2,048 nodes, and only a member may send an urgent one ([bug 55](bug-55-unlisted-copies.md)).

**Tests.** `TestUrgentRequestsDoNotGrowTheDeferredKeys`. The tester's `urgent_reconcile_hangs_server.py` passes, with and without the trigger.

**Cost.** During a downgrade a successor may also copy deferred keys that the leaving server did not hold, up to 6 minutes early. Not measured.
