# Bug 334: a withdrawal that reached no server counted as confirmed

State: fixed

**Found by** a model that reviewed the code, in the simulator.

**How it showed.** The 4 servers of v2 were cut off from a restarted provider. Its withdrawals left the pending count, and all copies in v2 were live after the heal.

**Cause.** A keyspace that is not required confirmed a withdrawal once as many servers had it as the walk had found, which was 0.

**Fix.** Withdrawals and final leases need a write quorum under a view. Only a keyspace that is not required, is too small for one and has no suspect confirms them with all its members instead.

**Tests.** `TestFailedWalkConfirmsNoWithdrawal` fails without the fix. `TestWithdrawalDoesNotAwaitAKeyspaceThatNeverHadServers` covers the case that the old rule served.

**Cost.** Such withdrawals stay pending until the keyspace answers, or for `record_lifetime`. Meanwhile a later announce under a full key cannot renew a stored claim.
