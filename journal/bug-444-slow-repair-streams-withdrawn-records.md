# Bug 444: on saturated machines, returning servers stream withdrawn records beyond a repair interval

State: open

**Found by** seed 4361192 of [those with providers' steps](withdrawal-seeds.md). It was not shown on real processes.

**How it shows.** About 20 servers leave v2 for a downgrade, and miss a withdrawal. Their handoffs time out, so they return together with their old copies. Three or four still serve the record 18 s later, under a repair interval of 10 s. That is 43 s after the call. Lookups stream it, and their results do not have it.

**Cause.** Not established. The live copies fall from 15 to 3 in 20 s, so repair works, but slowly. It may be [bug 377](bug-377-catch-up-does-not-end.md).

**Tried.** The seed has no violation without its slow machines and its burst of lookups, but then no downgrade times out either. No fix was attempted.

**Test.** `TestSeedWithSlowRepairStreamsNoWithdrawnRecord`. It may pass when any change gives the seed another course.
