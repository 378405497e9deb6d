# Bug 16: a mass loss blocked absence until a waiver

State: partly fixed; the rest shown impossible

**Found by** a model's review of the journal and documents, and shown by the model that tested client histories.

**How it showed.** After 15 replicas were lost at once, or a third of a set every 15 s, absent content was `UNAVAILABLE` for H.

**Cause.** Fewer than F+1 sources remained. In the second case the successors had been waiting to copy.

**Fix.** A deferred copy starts at once when its replica set loses 3 more servers, and has lost 6 in all.

**Tests.** `TestRepeatedLossOfAThirdOfAReplicaSetNeedsNoWaiver` fails without it. Its stores are empty; a copy that outlasts the next wave is still too late.

**Impossible.** 15 replicas that vanish at once may hold a `STORED` record that the other 5 lack, and the survivors have the same stores either way. `TestStoredRecordOnFifteenReplicasThatAreDeclaredCrashedIsNotReportedMissing` builds that case: the record is `UNAVAILABLE` after `declare-crashed`, and `NOT_FOUND` as soon as the survivors may prove absence. Crashed servers can return with their disks, so only an operator can give it up. `membership waive` does, also for [selected servers](operator-remedies.md#what-was-built-instead), and the lookup's reason names it. `declare-crashed` alone does not: `TestLossOfFifteenReplicasBlocksAbsenceOnlyUntilTheyAreDeclaredCrashed`. The tester's `known_bugs.py 16` is that case, and was not rerun.

**Cost.** A split whose servers are removed in two steps can start copies that its heal makes needless. Not measured.
