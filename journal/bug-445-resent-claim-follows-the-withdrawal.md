# Bug 445: a claim that a restart resends arrives after its id's withdrawal

State: open

**Found by** seed 4361925 of [those with providers' steps](withdrawal-seeds.md), at `f3b4aec9`. It was not shown on real processes.

**How it shows.** A provider restarts with an unconfirmed id, while the servers are returning from a power loss. Within 0.7 s it withdraws the id at expiry, provides it, and withdraws it. 2.5 s later nothing is pending. Then 14 replicas get a live claim, under a lease that was signed at the restart, and lookups return it as a complete `FOUND` until it expires.

**Cause.** Not confirmed. Probably the start's renewal or retry of the first claim is still being sent when the search for earlier claims ends. That search is repeated only for announces that a withdrawal at expiry has overtaken (`findFirstOvertakenSerial`, [bug 331](bug-331-withdrawal-misses-earlier-claims.md)).

**Tried.** No fix yet. The seed passes at `8df3fee2`, which may only have changed its course.

**Test.** None yet.
