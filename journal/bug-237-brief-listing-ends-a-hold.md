# Bug 237: a brief listing ended the hold of a listing quorum

State: fixed

**Found by** a model that tested the fixes of holds, on real processes (`rejoin_without_grant_ends_hold.py 3 5`, 2 of 2 runs; its control passes).

**How it showed.** 9 of 17 servers were cut off for over H. One was listed again for a moment, but got no grant. A horizon later the hold of all 9 ended, and the records that they took or renewed were `NOT_FOUND` until the heal.

**Cause.** Pruning can leave that listing as the server's first status. It then counted as a server that had joined after the others' removal, and 8 are no listing quorum.

**Fix.** A server whose first status precedes the pruned epochs' end may have been listed at any earlier time. Its reported views still exclude it from a side.

**Test.** `TestListingWithoutAGrantDoesNotEndTheHoldOfAListingQuorum` fails without the fix.

**Cost.** None is known.
