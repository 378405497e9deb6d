# Bug 9: bulk calls nearly stopped ending after a split

State: partly fixed

**Found by** a model's review of the journal and the documents.

**How it showed.** On [300 machines](hundred-machines.md), few bulk `Provide` calls ended in the 6 minutes after a split. `slow-links.json` ended 0.6 of 1.5 million ids, `scale.json` fails 1 run in 3, and `small-providers.json` has never finished.

**Cause.** A lack of CPU time, in the simulator. After the split, upgraded and returning servers copy their stores, and the calls share the machines with them. `scale-overload.json` was run once at each speed, with its timeline, 72 servers, 128 clients and 150,000 bulk ids on 10 simulated cores:

| Speed of the cores | 0.1 | 1 |
|---|---|---|
| Longest bulk call, whose timeout of 60 s is for each region | 252 s | 25 s |
| Bulk ids whose call ended | all | all |
| Ids `STORED` | 85% | all |
| Absent lookups answered outside faults | 84% | at least 99.9% |

At the lower speed, over 9 cores were busy from the heal until the power loss. No lookup failed once the copies had ended, 280 s after the heal. In a run of 40 peers, too, every call ended and the network recovered. There, retransmissions were about half as many as calls during the stall, which prolongs it.

On 128 machines, the providers added to it: their windows took busy cores for a full link, and restarts started retries without a common limit. 19 of the main job's 60 million ids were stored.

**Fix.** [Fewer requests, and paced retries](bulk-calls.md), beside cheaper writes and copies on the servers. The main job now stores all its ids.

Calls also waited for [servers that no quorum needed, and for the pauses of those that one did](calls-beside-slow-servers.md).

**What is left.** A timeout is for progress, so a call on saturated machines still outlasts it. In the run of 40 peers, every call ends within two timeouts with 8 of 12 seeds, where none of 4 did before. With the others, a call takes up to 140 s, or up to two have not ended with the run. The limit is CPU time: about 8 of 10 cores are busy, and the last call ends at 198 s or later with every seed, of which the offers take 80 s. The simulated cost of 22 µs a copy is twice the present one, and was not changed.

With [queued `Store`s](queued-stores.md) and cheaper recovery, all 20 calls end with each of 12 seeds. The longest takes 64 to 99 s with 11 of them, and 120.3 s with the other.

`scale-overload.json --scale 0.01 --processes 0` passed one run on 3 cores (`614dbcfe`). Every call ended, and every lookup outside faults was answered. 98.7% of the 600,000 ids were `STORED`; the others were `UNCONFIRMED` during a fault. No larger size was run.

**Tests.** `TestBulkCallsEndWithinTwoTimeoutsAfterASplit` is the run of 40 peers. It is allowed to fail, since any change of the timing acts like another seed. `test/sim/announce/stragglers_test.go` has a test for each wait.

**Cost.** A call beside busy servers leaves up to a quarter of its copies to repair.
