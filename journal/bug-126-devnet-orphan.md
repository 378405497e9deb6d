# Bug 126: a killed devnet up left a peer that nothing could stop

State: fixed

**Found by** a model that tested the operator's tools.

**How it showed.** After `kill -9` of `devnet up`, every `up` found a port in use, and `down` left that peer running. With `WAYFERN_API_TOKEN_REQUIRED`, `downgrade` failed and `down` killed the peers.

**Cause.** The parent wrote a child's process id after starting it. Devnet sent no token.

**Fix.** The child writes its id before it runs the peer. Requests to stop or downgrade carry the peer's token.

**Tests.** `TestKilledStarterLeavesNoProcessWithoutItsPID`, `TestAdminRequestsCarryThePeersToken`. The tester's `killed_devnet_up_leaves_orphan.py` passes, with and without the trigger.

**Cost.** One shell start for each peer.
