# Bug 164: an outdated copy of one of two coordinators ended all elections

State: fixed

**Found by** a model that tested the operator's tools and disks.

**How it showed.** One of 2 coordinators moved with its disk, and its former machine ran for 10 s between the copy and the new machine's start. No leader was elected again, also after the intact disk was copied a second time.

**Cause.** The copy was rightly taken for a rollback, and started a new incarnation. One coordinator of two cannot admit that, and its higher generation made the intact disk stale too.

**Fix.** A stale disk of a group of two stays as it is. The process takes no part in consensus, and logs that it needs the latest copy. The first fix missed a group of two whose third coordinator is listed but not admitted yet, as a model found by reading.

**Tests.** `TestOutdatedCopyOfOneOfTwoCoordinatorsCanBeReplacedByTheIntactDisk` and `TestOutdatedCopyDuringGrowthFromTwoCoordinatorsCanBeReplacedByTheIntactDisk` fail without the fix. The tester's `two_coordinators_former_machine.py` passes.

**Cost.** In a larger network, a backup from a time with two voters no longer recovers by itself, and must be wiped.
