# Bug 59: crossing 20 members lost sight of a holder

State: fixed

**Found by** a model that tested the replicas.

**How it showed.** A keyspace went from 21 to 19 members, or from 17 back to 20, and a record whose last holder was listed but cut off was `NOT_FOUND`.

**Cause.** The check counted only the removals below 20, although the successor of an earlier one had not copied. It also ended at 20 members without its pull.

**Fix.** In a [verification](verification.md) a replica with a gap counts as a possible holder, and growth ends nothing. Joiners cannot copy the withheld epochs either.

**Tests.** `TestShrinkKeepsTheLastHolderInEveryQuorum`. The tester's `shrink_across_20_members.py` passes. With `--grow` it cannot finish its set-up, which waits for joiners to be ready during the split; the test's case "joins to 20 members" replaces it. `TestSurvivorQuorumIsTheSmallestThatIncludesAHolder` went with the old rule, and the model checks the new one.

**Cost.** That of the verification.
