# Bug 55: a key that was never listed copied the stores

State: fixed

**Found by** a model that tested stress and request guards.

**How it showed.** A caller that had answered one probe listed all records of a server, with their multihashes. By reading, a removed member could do so for ever; a test confirmed that.

**Cause.** `checkReconcile` accepted any routing contact, repair pushed to any, and a credential had no expiry.

**Fix.** Only a member may reconcile or be pushed to. A credential expires H after its view was replaced. For a view that began before the horizon, the server asks a coordinator whether it was still in force then; without a lease it asks the caller's region for its newest view.

One case stays on purpose. Nobody can join while the coordinators are down, and `TestRepairNeedsNoCoordinator` replaces nearly all servers then. Refusing unlisted servers would lose those records. So a server that is cut off still serves a routing contact, but only the keys to which that contact is among the 20 closest, which it would get by joining. That includes a server that is cut off or refused while the coordinators work.

**Tests.** `TestUnlistedServerGetsNoRecordWhileCoordinatorsWork`, `TestUnlistedServerCopiesOnlyItsOwnKeysWithoutCoordinators`, `TestCredentialExpiresWithTheHorizon`. The tester's `unlisted_peer_copies_store.py` passes, with and without the trigger.

**Cost.** A server that the target's view does not list needs one more round trip, to show its credential. One that leaves a region unchanged for H causes one coordinator call for each successor.
