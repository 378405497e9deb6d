# Bug 108: raising `membership_lease` stopped all confirmations

State: fixed

**Found by** a tester (a model) of the servers.

**How it showed.** After `network set membership_lease=5m`, every server that had joined in the last 5 minutes became unsettled, and the installed policy reverted to its predecessor. Setting the lease back did not help.

**Cause.** `IsSettled` waited for the present lease bound, also for epochs whose leases had been shorter.

**Fix.** The roster remembers the bound before each raise, and judges an epoch by the bound of its own time (`settlement.go`). Snapshots have it in an optional extension, which earlier releases skip. Coordinators of those releases must accept the same entries, so the next policy still waits for the raised bound after the last one.

**Tests.** `TestRaisedLeaseUnsettlesNoServerAndNoPolicy` raises the lease twice and lowers it, restarts all coordinators each time, and checks that a later join still waits for the long lease. The tester's script `raised_lease_stops_confirmations.py` passes. Each control passes too.

**Cost.** None measured. As before, a lowered lease stays in force for joins and removals for about a horizon; bug 83 limits it to 10 minutes.
