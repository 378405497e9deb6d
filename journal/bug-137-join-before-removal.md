# Bug 137: a join before the removal of cut-off holders prevents their hold

State: fixed

**Found by** a model that tested the fixes of holds and of the verification.

**How it showed.** A record's 3 holders were cut off together, and a closer server joined in the 10 s before their removal. The record, which was never reported `STORED`, was `NOT_FOUND` while all 3 were suspects. `e1c6e05` does the same.

**Cause.** A suspect's keys come from the last view before its removal, in which the joiner has already displaced it.

**What failed.** In one attempt each server kept the views of the last three leases, counted in epochs, and `noteSuspects` gave a suspect its keys in all of them. The test and the tester's `join_before_removal_voids_hold.py` passed. But servers then held keys that the present view does not show as held, and `TestSurveyAgreesWithLookupsAboutGapsAndHolds` failed, so it was not kept.

**Fix.** The joiner has a gap whose view lists all three. A server now gives each suspect its keys in the views of its gaps, and copiers inherit them. So only keys that nobody has copied are held, and no timer is needed. A server reports no coverage of held keys, and a reader closes no gap with 3 suspected sources, since the joiner may lack the newest view.

**Tests.** `TestHoldIncludesHoldersDisplacedBeforeTheirRemoval`, also with joins that split the region, and without successors.

**Cost.** Not measured. The survey counts only the servers that hold a key, so until the successors have copied it can rate such a key as degraded instead of failing.
