# Bug 438: departed clients lowered the weight of their subnet's running ones

State: fixed

**Found by** a model that tested the fixes of bugs [341](bug-341-full-subnet-hides-old-clients.md) and [344](bug-344-departed-peers-open-a-gate.md) on the real programs.

**How it showed.** One subnet had 8 upgraded clients, and another 2 old ones. During a hold, 14 old clients ran in the first for 10 s. Long after L + G, the share read 60% instead of 80%, and the network stepped back. In the mirror case, 12 upgraded clients had left a subnet with 4 old ones, and the network stepped forward at 60%. `6739bd8b` has neither case.

**Cause.** Missing clients kept their part of the cap, old ones for `client_retention`. That kept the ratio within the subnet, but lowered the weight of its running clients against other subnets, and one report served both directions of a step.

**Fix.** That of [bug 437](bug-437-restart-forgets-the-shared-cap.md): only online clients share a cap.

**Tests.** `TestDepartedOldClientsDoNotDiluteUpgradedOnes` and `TestDepartedUpgradedClientsDoNotDiluteOldOnes` fail without the fix. Both reproductions on real processes pass.

**Cost.** As for bug 437.
