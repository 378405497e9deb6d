# Bug 300: the first probes of an overloaded cold start time out

State: fixed

**Found by** `TestOverloadedColdStartIsOnlySlower`, once the [simulator charged handshakes](simulated-handshakes.md).

**How it showed.** In `simulated-cold-start.json`, 4,973 of 46,057 calls of upkeep timed out, against a limit of a tenth; without handshakes 1,140 of 43,169 did. All peers were ready after 100 s instead of 79 s, with no violation and no suspected split. 4,629 of the timeouts were probes in the first 20 s.

**Cause.** A starting peer probes 8 seeds at once, before any reply can tell its pacer of the overload. Each probe crosses the saturated queues twice within one request timeout, and its initiation is retransmitted meanwhile.

**Fix.** Until its first reply, a client probes 2 of a coordinator's seeds. It then asks for more if that server is far and not late. A client whose lookup is waiting [probes more at once](prekeys.md#cold-clients). With seeds 1 to 3, probes that timed out fell from 4,587, 4,917 and 5,016 to 157, 159 and 141, and all peers were ready after 99, 102 and 97 s instead of 109, 115 and 110 s.

**What did not help.** Counting the handshake in the lateness of a reply, and never following prekey sessions with a handshake, each changed those times by under 3 s.

**Test.** `TestOverloadedColdStartIsOnlySlower`.

**Cost.** A calm client without a waiting lookup may find its first near server later. In two simulated runs of 2,000 lookups, the latency of clients' first provider did not change, and an absent lookup made 0.7 more requests, of 26.

**A side effect, since fixed.** A client whose 2 seeds were far asked for no more, and walked in each keyspace to find a near server. It now probes 8 more seeds, and walks only if none of them is near, and only in v1. In a simulated start of 4,000 peers, walk queries fell from 265,000 to 213,000 and their replies from 588 to 439 MB, for 16,000 more probes. Without the further seeds they fell only to 245,000.
