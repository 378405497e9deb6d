# Bug 214: a slow caller that was still sending lost the API's response

State: fixed

**Found by** CI, where `TestErrorOfThePeerReachesACallerThatIsStillSending` failed once under load.

**How it showed.** A caller got "connection reset by peer" instead of the peer's error. Refusals of a long body, such as 400, 401 and 413, were lost in the same way.

**Cause.** Closing a socket with unread input resets it. The fix of [bug 186](bug-186-error-of-a-long-list.md) only delayed that by 500 ms, as net/http does for the refusals.

**Fix.** After its last response, any connection of the API shuts down its sending side, and discards input until the caller closes. That takes at most 1 minute. A stopping process still waits only 1 s, so a caller that is slower then sees a broken connection. So does one that sends a malformed request line and a long body on a reused connection, which net/http refuses by itself.

**Tests.** All five cases of `TestEarlyResponseReachesAPausedCallerThatSendsBeforeItReads` fail without the fix. `TestLingeringConnectionDelaysShutdownOnlyForTheDrainTimeout` checks the stop.

**Cost.** A caller that does not close keeps its connection for that minute, within the limit on connections, and can delay a stop by that second.
