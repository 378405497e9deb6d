# Bug 18: anyone can join and lie

State: fixed by [admission](admission.md); the rest shown impossible

**Found by** a model's review of the journal and the documents.

**How it showed.** Servers that join can deny records or acknowledge writes that they drop, many identities can fill a quota, and a lookup of priority 0 evades shedding.

**Cause.** Membership is open, and priorities are chosen by callers.

**Fix.** A subnet now gets at most half of a lane, whatever its priorities ([bug 54](bug-54-padded-renewals.md)). A server that sheds also refuses a subnet that has had more than an equal share of its reads, and more than random priorities would give it. Of 8,000 reads each, a subnet with priority 0 or 255 had all admitted and one with random priorities 2,357; now the two are within 10%.

The lies cannot be prevented. "I hold nothing" has no proof, and 20 servers of one operator send the same messages as 20 of different ones. Only an authority can tell them apart, so operators now [certify servers](admission.md) with routable addresses, and limit each owner. What an operator cannot know remains: whether two owners collude.

**Tests.** `TestOneSubnetCannotFillALane`, `TestPriorityGivesNoSubnetMoreThanItsShare` and `TestSubnetBelowItsShareKeepsItsPriority`. `TestServersThatJoinAndDenyARecordCannotHideIt` passes with admission.

**Cost.** That of bug 54. Under overload, a busy subnet can lose the later reads of admitted lookups; `TestOverloadCostsOnlyTheExcess` still passes.

**Test of what remains.** `TestOwnersThatColludeCannotHideARecord` is expected to fail.
