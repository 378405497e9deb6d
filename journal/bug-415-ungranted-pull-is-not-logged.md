# Bug 415: a pull from a source without a grant ends no other server's wait

State: fixed

**Found by** a model that wrote `TestAnotherServersPullFromALostReplicaEndsTheWait`, in the simulator.

**How it showed.** Servers restart together, and one pulls from another that has no grant yet. If that source is then lost, the others prove no absence until H or a waiver, although its records were saved.

**Cause.** Such a pull counts for the puller's own verification, but was not logged for others (`replication/recovery/pull_log.go`).

**Fix.** Every finished pull of a verification is logged. Another server uses it only if it began after that server's restart, and its own pull from the same source would have counted without a grant too. A hold still ends only with a pull that has fenced its source.

**Test.** `TestPullFromASourceWithoutAGrantEndsTheWaitOfOthers` fails without the fix.

**Cost.** None is known.
