# Bug 18: anyone can join and lie

State: partly fixed

**Found by** a model's review of the journal and the documents.

**How it showed.** Servers that join can deny records or acknowledge writes that they drop, many identities can fill a quota, and a lookup of priority 0 evades shedding.

**Cause.** Membership is open, and priorities are chosen by callers.

**Fix.** A subnet now gets at most half of a lane, whatever its priorities ([bug 54](bug-54-padded-renewals.md)). Within its rate limit, a caller that always sends priority 0 is still shed last.

The lies cannot be prevented. "I hold nothing" has no proof, and 20 servers of one operator send the same messages as 20 of different ones. Only admission by an authority would tell them apart, which is another product.

**Tests.** `TestOneSubnetCannotFillALane`. `TestServersThatJoinAndDenyARecordCannotHideIt` is expected to fail.

**Cost.** That of bug 54.
