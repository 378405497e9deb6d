# Bug 306: servers asked the coordinators about former keys until the horizon

State: fixed

**Found by** a run of `lookup.json` on saturated cores, in which `GetHistory` stayed at 133 calls/s after the start.

**Cause.** Servers that join faster than they copy lose keys in which they still have a gap. No copy fills such a gap, and without records there no handoff drops it. If its view reaches beyond the server's region, the server fetched that view's removals once a lease, for 49 h.

**Fix.** It fetches them for former keys only if a reader has used them since the last call. Otherwise it discards them, so that all members count as listed, and the next reader starts a call. Keeping them was rejected, since a member may have become a suspect meanwhile.

**Test.** `TestHistoryCallsEndAfterAWaveOfJoins`.
