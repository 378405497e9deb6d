# Bug 17: dead ends after large losses

State: partly fixed

**Found by** a model's review of the journal and the documents.

| Case | State | Remedy |
|---|---|---|
| Over two thirds of the servers are lost | fixed | `membership declare-crashed`, or new servers |
| A majority of the coordinators' disks is lost | open | a new network id |
| A crash while growing from 3 to 5 coordinators costs leases | open | start an added coordinator, or the crashed one |
| v2 falls below 8 servers while v1 writes are stopped | open | upgrade servers, or `migration resume-v1-writes` |
| Anyone can force a step back by starting old clients | open | `migration hold` |

**Lost servers.** The leader cannot tell their loss from its own isolation, so it removed none until new servers made up a third: 7,500 of them after the loss of 45,000 of 60,000. `declare-crashed` for the whole keyspace now lets the silent members expire. They become suspects as after any large loss, so the command gives up no record that it has not shown. `TestDeclareCrashedEndsTheWaitForTwoThirdsOfTheServers` fails without the fix. It costs nothing unless an operator runs it.

**Lost disks.** The survivors may lack committed entries, so continuing from them can fork the history. A safe recovery would have to rebuild the roster from the servers' certified views, and was not attempted. `TestNetworkOutlivesTheLossOfMostCoordinatorDisks` shows it.

**Growth.** A certificate needs a majority of the new list, which is all three until an added coordinator runs. Starting the added ones first would need them to join before any revision lists them, and was not attempted. `TestCrashDuringGrowthCostsNoLease` shows it.

**The last two** follow from other promises, and were left alone. Resuming v1 writes discloses multihashes, so only an operator may do it. The brief demands a step back when measured adoption falls, and membership is open.
