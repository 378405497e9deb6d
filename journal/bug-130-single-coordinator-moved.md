# Bug 130: a single coordinator that moved at once was never found again

State: fixed

**Found by** a tester (a model) of the operator's tools.

**How it showed.** The only coordinator was restarted at its new address as soon as `replace-coordinator` returned. No server had the revision, and none ever got a lease again.

**Cause.** Revisions travelled only in replies, and the servers called the old address.

**Fix.** While over two thirds of the servers are silent, the leader sends its revisions to three of them in each epoch. Servers of earlier releases take them from a query too, and tell the others.

**Tests.** `TestServersFindASingleCoordinatorThatMovedAtOnce` fails without the fix. The tester's script `moved_single_coordinator_strands_servers.py` passes.

**Cost.** Three queries an epoch during such a silence.
