# Bug 444: on saturated machines, returning servers stream withdrawn records beyond a repair interval

State: open

**Found by** seed 4361192 of [those with providers' steps](withdrawal-seeds.md). It was not shown on real processes.

**How it shows.** About 20 servers leave v2 for a downgrade, and miss a withdrawal. Their handoffs time out, so they return together with their old copies. Three or four still serve the record 18 s later, under a repair interval of 10 s. That is 43 s after the call. Lookups stream it, and their results do not have it.

**Cause.** Not established. The live copies fall from 15 to 3 in 20 s, so repair works, but slowly. It may be [bug 377](bug-377-catch-up-does-not-end.md).

**Tried.** The seed has no violation without its slow machines and its burst of lookups, but then no downgrade times out either. No fix was attempted.

**Later courses.** At `fc6a40cf` the seed returns withdrawn records in 8 results. The one that was traced is partial: its downgraded provider had 161 withdrawals pending for 50 s, until the end, and v2 kept the live copies. That network answers 6% of its lookups, and its servers lose their leases long after the last fault. At `b1135747` it reports `record_lost` instead, for a record that 22 servers hold in v1: three of four readers distrust their clocks, and no server answers the fourth. Both look like an overload that does not end, and not like bugs 455 to 458.

[The fix of bug 377](recovery-share.md) does not help: the seed then returns a withdrawn record in 2 results, which were not traced.

**Test.** `TestSeedWithSlowRepairStreamsNoWithdrawnRecord`. It may pass when any change gives the seed another course.
