# Bug 378: a failure at peak traffic halves the answers

State: partly fixed

**Found by** a model that ran 20,000 peers on 124 machines of 4 cores, once, at `6739bd8b`.

**How it shows.** Offered 20,000 lookups a second, the network answers about 10,000, and 5,700 once 5% of the machines fail. Over half of the lookups of stored content then fail. No answer was wrong, and the overload ended by itself within 20 s.

**Cause.** Every lookup took 20 reads or was refused whole, and most servers named no threshold. So the queues grew until requests were dropped, and retransmissions and relays followed.

**Fix.** Lists and proofs of absence are [shed before first providers](first-providers-first.md). At full size, 99.97% of the lookups at 20,000/s are then definite. During the failure, 99.76% of the stored content is found, against a target of 99.9%. [The runs](where-the-time-goes.md#runs-11-and-12-efcd41c4-124-machines-of-4-cores) have the rest.

**Tests.** `test/sim/lookup/stages_test.go`, `TestOverloadCostsOnlyTheExcess` and `simulated-peak.json`.

**Cost.** In an overload most lists are partial, and fewer proofs of absence succeed: 2% at 60,000 lookups/s, against 7%.
