# Bug 183: a one-way link ends the hold of servers that still take writes

State: fixed

**Found by** a model that tested the fixes of stops, holds and recovery, on real processes (`one_way_link_ends_hold.py`, 3 of 3 runs; its control passes).

**How it showed.** 9 of 17 servers and a provider were cut off at once, but the datagrams of one of the 9 reached the coordinator for 12 s more. After H, a new id on all 9, never `STORED`, was `NOT_FOUND` until the split healed.

**Cause.** The coordinators recognized a listing quorum by the times of its removals. But servers pass a listing check together because they have the same view, whenever they fall silent. In the simulator, 3 of 8 servers that were cut off within a lease showed the same without a one-way link: each had confirmed a spread, so none was a suspect.

**Fix.** The leader goes by the view that each renewal reports.

- A silent member, and the lost neighbors whose removal it has not reported, are suspects if they are a listing quorum. Until all neighbors have reported a removal, it stays [pending](bug-3-staggered-splits.md).
- Suspects that were listed together count as a quorum however far apart they were removed, unless the leader has heard the later ones report the first removal.
- A member that still lacks a view a lease after it was sent needs a dial-back, so a lasting one-way link keeps nobody listed.

An earlier expiry that became a suspect was also cleared at once if it was older than `write_grace`. It is now renewed in that entry. No format changes.

Refusing all writes after G without coordinators would have been one rule instead of three. It was rejected, since every record would then expire in a long outage, as in [bug 148](bug-148-writes-refused-in-an-outage.md).

**Tests.** `TestHoldLastsInASplitWhoseListingQuorumHadAOneWayLink` (1, 7 and 8 links, brief and lasting) and `TestListingQuorumThatIsCutOffWithinALeaseIsHeld` fail without the fix. The script and its control pass. `TestLoweredLeaseDoesNotEndTheHoldOfAListingQuorum` passed before too. The quorum model has no listing check.

**Cost.** `TestSeparateLossesAreHeldOnlyForTheHorizon` bounds it with one leader, and [bug 213](bug-213-election-extends-a-hold.md) has elections. In a keyspace of 8 servers, 3 crashes within a lease are one.
