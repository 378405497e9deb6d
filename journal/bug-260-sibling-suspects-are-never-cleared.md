# Bug 260: suspects of sibling regions counted as one listing quorum

State: fixed

**Found by** a model that tested networks with several regions, on real processes (`hold_counts_sibling_region.py`, 2 of 2 runs; its control passes).

**How it showed.** 6 servers of one region and 5 of its sibling crashed. Absent content was still `UNAVAILABLE` after 4 H.

**Cause.** The leader counted all suspects under the parent region, whether or not a view listed them together.

**Fix.** Two suspects count together only if each lies in the other's [listing prefix](bug-258-region-splits-end-a-hold.md). A listing check counts only members of one view that have no newer one, so that view's region lies in the listing prefix of each. Without a quorum on its side, no suspect takes a lease after G, and repair only moves records that expire within H.

Alone, this rule would have extended [bug 259](bug-259-repair-renews-another-region.md) to sibling regions.

**Tests.** `TestSuspectsOfSiblingRegionsAreNoListingQuorum` fails without the fix. The script and its control pass.

**Cost.** None is known.
