# Bug 300: the first probes of an overloaded cold start time out

State: not reached

**Found by** `TestOverloadedColdStartIsOnlySlower`, once the [simulator charged handshakes](simulated-handshakes.md).

**How it showed.** In `simulated-cold-start.json`, 4,973 of 46,057 calls of upkeep timed out, against a limit of a tenth; without handshakes 1,140 of 43,169 did. All peers were ready after 100 s instead of 79 s, with no violation and no suspected split. 4,629 of the timeouts were probes in the first 20 s.

**Cause.** A starting peer probes 8 seeds at once, before any reply can tell its pacer of the overload. Each probe crosses the saturated queues twice within one request timeout, and its initiation is retransmitted meanwhile.

**Not tried.** Fewer probes until the first reply. That would delay a calm start's choice of a near server, so it needs a measurement of cold clients.

**Test.** That assertion is expected to fail. The test still requires readiness within 2 minutes, and the same limit for walks and heartbeats.
