# Bug 17: dead ends after large losses

State: partly fixed; the rest shown impossible

**Found by** a model's review of the journal and the documents.

| Case | State | Remedy |
|---|---|---|
| Over two thirds of the servers are lost | fixed | `membership declare-crashed`, or new servers |
| A majority of the coordinators' disks is lost | fixed | [`network rebuild`](rebuild.md) |
| A crash while growing from 3 to 5 coordinators costs leases | impossible unless the added ones run | start them before the command |
| v2 falls below 8 servers while v1 writes are stopped | impossible | upgrade servers, or `migration resume-v1-writes` |
| Anyone can force a step back by starting old clients | impossible | `migration hold` |

**Lost servers.** The leader cannot tell their loss from its own isolation, so it removed none until new servers made up a third: 7,500 of them after the loss of 45,000 of 60,000. `declare-crashed` for the whole keyspace now lets the silent members expire. They become suspects as after any large loss, so the command gives up no record that it has not shown. `TestDeclareCrashedEndsTheWaitForTwoThirdsOfTheServers` fails without the fix. It costs nothing unless an operator runs it.

**Lost disks.** The lost majority can have committed, signed and acknowledged entries of which no survivor has heard: a hold, or a policy or view that only servers beyond a split have. The survivors and the reachable servers are in the same state whether that happened or not. So any rule that continues, also one that rebuilds the roster from certified views, in some run loses a confirmed command or signs a second policy with the same sequence. This was first taken to need a new network id. A [rebuild](rebuild.md) keeps the two histories apart under the same id, and assumes nothing about the end of the old one (`TestNetworkOutlivesTheLossOfMostCoordinatorDisks`).

**Growth.** With the added two not started and one crashed, 2 of 5 coordinators run. Every peer demands 3 signatures once it has the revision, and accepting 2 would let a minority certify views. `TestCrashDuringGrowthCostsNoLease` shows that. The window closes only if the added ones run first. They can: with a file that lists them under the next revision, they wait, and the leader admits them after the command. The manual now gives that order, and `TestCrashDuringGrowthCostsNoLeaseIfTheAddedCoordinatorsStartFirst` crashes each of the three right after it. The command still accepts the released order. The leader could refuse it if it first asked the added coordinators whether they run. That was not built: it ends an order that the manual allows, and the tests of growth use that order.

**The last two** follow from other promises, and were left alone. Resuming v1 writes discloses multihashes, so only an operator may do it. The brief demands a step back when measured adoption falls, and membership is open.
