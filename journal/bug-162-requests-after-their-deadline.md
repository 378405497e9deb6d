# Bug 162: a resumed provider sent expired requests, with multihashes, in new-only

State: fixed

**Found by** a model that tested client histories during migration.

**How it showed.** A new provider was paused during an announce, and resumed after the status said new-only. Multihashes that no server had seen reached v1 stores.

**Cause.** The fix of [bug 1](bug-1-v1-writes-beyond-a-split.md) bounds a disclosure by its request's timeout, but only timers enforced that.

- The relay layer's overdue timer sent the request on a new path, with a negative timeout.
- A response that had waited in the socket made the transport send the rest of the request.
- A pause between computing a timeout and starting the call moved the deadline.
- By reading, QUIC went on with an upload, and a suspension of the system stopped the transport's clock.

**Fix.** One rule: nothing of a request leaves after its deadline. The transport checks that before each flight and each QUIC packet of an upload, on the clock that also times leases. A timeout counts from the start of the callback that set it, except for leases and consensus.

A pause between that check and the system call can still delay one flight, as the network can. No process can close that window.

**Tests.** `TestCallSendsNothingAfterItsDeadline` and `TestPausedCallerSendsNothingAfterTheDeadline` fail without the fix; `TestUploadStopsAtItsDeadline` and `TestTimeoutCountsFromTheStartUptime` have the other parts. The tester's `paused_provider_sends_in_new_only.py` had shown it in 3 of 4 runs and now in 0 of 3, and `paused_bulk_sends_in_new_only.py` in 4 of 4 and now in 0 of 4.

**Cost.** A clock reading for each callback and two for each flight; not measured alone. When an upload expires, QUIC packets for its server are dropped until the call has ended.
