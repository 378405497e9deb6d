# Bug 437: after servers restarted, upgraded clients outweighed cut-off old ones

State: fixed

**Found by** a model that tested the fix of [bug 341](bug-341-full-subnet-hides-old-clients.md) on the real programs.

**How it showed.** One subnet had 10 upgraded and 6 old clients, with the default cap of 8. The old ones were cut off, and the servers restarted one at a time. Adoption then read 73% instead of 62%, and the network stepped within `client_retention`. `6739bd8b` steps without the restarts too.

**Cause.** The online clients of a subnet share its cap, so the upgraded ones take over the weight that the coordinators retain for the old ones. Servers prevented that by remembering each subnet's peaks, but only in memory. A new server, or one of an earlier release, had none either.

**Fix.** Servers remember no peaks. While there is a cap, the coordinators assume that all missing weight has been taken over: they divide the retained weight of a version by the online total. [The options](census-retention.md#the-cap-of-a-subnet) are in a separate entry.

**Tests.** `TestCutOffClientsOfACappedSubnetCountAfterServersRestart` has both directions, and fails without the fix. The reproduction on real processes passes.

**Cost.** The coordinators cannot tell which subnets exceed the cap, so the rule applies to all missing clients. By calculation, if a third of the clients are offline at night, the gate of 95% needs 96.7% instead of 96.6%, and that of 70% needs 80% instead of 77.8%. Clients that are downgraded cause a step back only after L + G, since they look like such a takeover. Before, many of them caused one at once.
