# Bug 289: idle connections used up the descriptors of the store

State: fixed

**Found by** a model that tested the clients and connectors.

**How it showed.** With 1,100 idle local connections and a limit of 1,024 descriptors, the store and lease renewals failed.

**Cause.** Local connections had no limit, and that of other hosts ignored the descriptor limit.

**Fix.** All connections together get half of the descriptors. At that limit a new one replaces the longest idle one. Closing the new one instead would let idle connections exclude the CLI and health checks for 2 minutes.

**Tests.** `TestIdleConnectionsLeaveDescriptorsForTheStore`, in which the previous release could not create its catalog. `TestFullTableClosesTheLongestIdleConnection`.
