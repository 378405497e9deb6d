# Bug 395: a replayed provide call restored a withdrawn address record

State: fixed

**Found by** a model that tested real processes.

**How it showed.** After `unprovide` of the peer's own id, the same signed call brought its address record back.

**Cause.** The peer's id was added after the withdrawn keys had been removed from the call.

**Fix.** A call that precedes that withdrawal omits the id. A later one restores it, as before.

**Tests.** `TestReplayedProvideCallDoesNotRestoreTheAddressRecord`.

**Cost.** None.
