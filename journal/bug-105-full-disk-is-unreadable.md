# Bug 105: a holder with a full disk pushed nothing

State: fixed

**Found by** a tester (a model) of the servers.

**How it showed.** A record on 3 holders was `NOT_FOUND` after two crashed and the third one's disk filled.

**Cause.** After `ENOSPC` a store failed its reads too, while the simulator's full disk served them. The push was also tried only once.

**Fix.** A store that cannot reopen for writing opens read-only, after syncing its logs, and still fails every write. It then has exactly what a later reopening finds, so its caches stay valid; the last snapshot would not. If overlapping reads put off a reopening for 5 s, new ones fail until the others end. The push repeats until 3 replicas have the records or the lease is back.

**Tests.** `TestStoreOnAFullDiskIsReadableAndConfirmsNothing` and `TestHolderWithAFullDiskRepeatsAFailedPush` fail without the fix; `TestOverlappingReadsDoNotPreventARecovery` covers the return. `full_holder_pushes_nothing.py` passes twice with and twice without `--all-full`. In one of those four runs the record had spread before the last check, which proves nothing. Both controls pass.

**Cost.** A full store replays its logs three times a second instead of twice.
