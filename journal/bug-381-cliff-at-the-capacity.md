# Bug 381: a small loss of CPU time costs half of the answers at the capacity

State: partly fixed

**Found by** a model that ran `scale.json` on a 32-core machine with other guests.

**How it shows.** `scale.json` has 99.43 to 99.94% definite answers on an idle machine, where it fails 2 of 3 runs and 12 to 21% of the ids have no result. With 13% of the CPU time stolen it answered 50%, and stored 7% of its ids. With half stolen it answered 18%, and the cores stayed full after the load. No answer was wrong.

**Cause.** The scenario needs about 26 of the 32 cores, and delay added work. A lookup asked for its view up to 7 times, failed heartbeats and restarts walked to 20 servers, and tables were refilled during the overload. Each restart for an upgrade cost about 55 calls for a client and 470 for a server.

**Tried.** [Routing](routing-costs.md) now makes fewer of those calls. With the other changes up to `371b9c69`, an eighth of the scenario passed on 4 cores. On 2 cores it answered 66% instead of 13%, stored 99.99% of its ids instead of 5%, and its timeouts ended with the load. It answered only 23 to 47% during the 50 s of the wave. Each is one run.

**Tried.** [Cheaper calls, and fewer needless retransmissions and relays](call-cost.md). A copy at 22% of the size with 1.76 times the load for each core then answered 90.7%, and its work ended with the load.

**Tried.** A server there has 15 reads a second beside writes, so it named no threshold. A [threshold now needs few samples](first-providers-first.md), and readers shed lists and proofs by it. `simulated-scale.json` went from 40% answered, and 7% in its worst 10 s, to 78% and 66%. The cost is that of [bug 378](bug-378-failure-at-peak-traffic.md).

**Result.** On 32 cores, [three runs](one-machine.md#three-runs-of-d1134e33) had at least 99.996% definite answers, and two finished all ids.

**Test.** `TestLastingDelayShedsListsThenProofsThenFirstReads`. Only `scale.json` itself, which `make test` does not run, can show that the bug is gone.
