# Bug 18: anyone can join and lie

State: partly fixed; the rest shown impossible

**Found by** a model's review of the journal and the documents.

**How it showed.** Servers that join can deny records or acknowledge writes that they drop, many identities can fill a quota, and a lookup of priority 0 evades shedding.

**Cause.** Membership is open, and priorities are chosen by callers.

**Fix.** A subnet now gets at most half of a lane, whatever its priorities ([bug 54](bug-54-padded-renewals.md)). A server that sheds also refuses a subnet that has had more than an equal share of its reads, and more than random priorities would give it. Of 8,000 reads each, a subnet with priority 0 or 255 had all admitted and one with random priorities 2,357; now the two are within 10%.

The lies cannot be prevented. "I hold nothing" has no proof, and 20 servers of one operator send the same messages as 20 of different ones. Only admission by an authority would tell them apart, which is another product.

**Tests.** `TestOneSubnetCannotFillALane`, `TestPriorityGivesNoSubnetMoreThanItsShare` and `TestSubnetBelowItsShareKeepsItsPriority`. `TestServersThatJoinAndDenyARecordCannotHideIt` is expected to fail.

**Cost.** That of bug 54. Under overload, a busy subnet can lose the later reads of admitted lookups; `TestOverloadCostsOnlyTheExcess` still passes.
