# Bug 415: a pull from a source without a grant ends no other server's wait

State: open

**Found by** a model that wrote `TestAnotherServersPullFromALostReplicaEndsTheWait`, in the simulator.

**How it shows.** Servers restart together, and one pulls from another that has no grant yet. If that source is then lost, the others prove no absence until H or a waiver, although its records were saved.

**Cause.** Such a pull counts for the puller's own verification, but is not logged for others (`replication/recovery/pull_log.go`).

**Test.** `TestPullFromASourceWithoutAGrantEndsTheWaitOfOthers` is expected to fail.
