# Bug 88: a split made a reader refuse reachable records

State: fixed

**Found by** a model that tested histories of calls under faults.

**How it showed.** With one of two regions cut off, a reader refused 27 to 43% of its lookups of the other.

**Cause.** Silent replicas counted as congestion of the whole peer. Lookups that waited for them then held its few slots, so no prompt reply could raise the limit.

**Fix.** Silence counts only if no server has promptly answered a query sent since. If other lookups run or wait, the reader first probes one server in each quarter of the keyspace. Counting prompt reads without those probes still failed 255 of 392 lookups in the test, against 381 of 395 before.

**Tests.** `TestSplitCostsNoLookupOfAReachableRegion`. The tester's `split_refuses_reachable_records.py` passes, with and without the trigger.

**Cost.** Under a real overload, 4 probes for each request timeout, and the first sign of congestion comes a round trip and 50 ms later.

## It came back after any short stall

The script still failed in some runs: 14 to 48% of the reachable lookups in 3 runs on one machine, and 4 to 7% in 3 of 8 runs on another, with 2 cores a run.

**Wrong guess.** Reading the code suggested that a saturation mark was the trigger. A trace of the limiter in the 3 failing runs of the second machine had no mark at all.

**Causes.** About a lease after the split, replies were delayed by up to 0.7 s, once. The limit fell to 4, and rises only slowly for 3 s.

1. Lookups of the unreachable region filled those few slots, so the queue grew although every reply was prompt again. That growth counted as an overload.
2. If one reply of the stall was marked as saturated, no prompt reply could explain silence for the next 10 s. Every silent lookup then counted as congestion. In the simulator this refuses about 60% of the reachable lookups, which fits the larger failures.
3. Once silent lookups held every slot, no reply arrived, and the estimate of congestion stayed as it was. A probe that had failed during the stall was not repeated for a request timeout.

**Fix.** No overload begins while the latest replies are prompt. A prompt, unmarked reply explains silence, whatever other servers have reported. A lookup whose silence is explained gives up its slot. While lookups wait behind silent ones, probes repeat with a backoff from 50 ms.

**Result.** A first version, without the repeated probes, passed 20 of 20 runs of the script, and still failed in the simulator once the schedule shifted. That showed the third cause. The final version passed 19 of 20 runs, on 2 cores each and beside other work. A failed run refused 7% of the lookups; it was not traced, and fits what is left below. `TestShortStallInASplitCostsNoLookupOfAReachableRegion` failed in 4 of its 6 cases before the fix, with 104 to 129 of about 190 lookups refused. The short link outages of [bug 275](bug-275-unstable-path-taken-for-overload.md) now cost no lookup either.

**Left.** A stall of 700 ms or more under a growing queue can be an overload by the limiter's definition, with or without a split. So is a shorter one in which all replicas report saturation. Refusals then continue for 2 to 5 s after it. That is bug 275.

**Cost.** A peer with waiting lookups now also probes among saturated servers: 4 queries without a read for each round.

## Later

The [limiter's redesign](limiter.md) removed what was left. Silence no longer lowers the limit at all, so the probes of each quarter of the keyspace are gone too.

The fix of [bug 275](bug-275-unstable-path-taken-for-overload.md) has since removed that: `TestShortStallInASplitCostsNoLookupOfAReachableRegion` passes with a stall of 1 s too. The script was not run again.
