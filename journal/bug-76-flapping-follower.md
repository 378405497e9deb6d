# Bug 76: one flapping follower stopped all removals

State: fixed

**Found by** a tester (a model) of the coordinators.

**How it showed.** With sharded renewals, a follower that paused for 3 s of every 9 s kept crashed servers listed without end.

**Cause.** Every loss of a shard postponed all expiries for a lease bound.

**Fix.** After such a hold, the next can start only a lease bound later. The hold only spares slow servers a rejoin; safety rests on the lease bound alone.

**Tests.** `TestFlappingFollowerPostponesNoRemovalForLong`. The tester's script `flapping_follower_blocks_expiries.py` passes. Each control passes too.

**Cost.** The servers of a second shard that is lost within two lease bounds must move within their own lease.
