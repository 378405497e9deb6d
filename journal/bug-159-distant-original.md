# Bug 159: a copy took the listing of a distant server

State: fixed

**Found by** a model that read the timeouts after the fix of [bug 22](bug-22-stolen-server-key.md). It was shown in the simulator only.

**How it showed.** A server was 500 ms of round trip from the coordinators. A copy of its disk, with a counter that it had not yet reported, started at another address and took its listing.

**Cause.** Before a move, a coordinator asks the listed address, and took 750 ms of silence for a stopped process. That call is usually a first contact, which now takes two round trips.

**Fix.** The wait for another address than the caller's is half of `renew_interval`, so it allows the same round trip as before: 750 ms. A longer wait would exceed a follower's deadline for the renewal. An original that this coordinator cannot reach at all still counts as stopped.

**Tests.** `TestCopyOfADistantServerDoesNotTakeTheListing` fails without the fix. It adds the handshake's round trip to the simulated links.

**Other timeouts.** None needed a change.

| Timeout | Why it suffices |
|---|---|
| a dial-back: 2.25 s, or 1.5 s through another peer | two round trips of 750 ms |
| a relayed attempt: twice the path's silence delay, and at least 750 ms, for each sealed message | `TestFirstContactsOverDistantAndBrokenLinks` finds, stores and joins with handshakes, round trips of 300 ms and cut links. It does not model the sealed handshake, which has its own timeout. |
| the recheck of a broken link: at least 750 ms | by the code, a late handshake still serves the next recheck |
| all others | by the code, at least half of `request_timeout` or of `renew_interval` |

A restarted peer with an old network file does not accept packet format 1 again: it applies its saved revision before it serves a request. `TestRestartWithAnOldNetworkFileAllowsNoLegacyFormat` passed without a change. A peer that has never saved the revision follows its file until it learns it.

**Cost.** A server that moves waits 1.5 s instead of 750 ms for its former address.
