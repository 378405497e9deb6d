# Bug 248: `/readyz` blamed the coordinators after `prepare-downgrade`

State: fixed

**Found by** a model that noticed it while testing. Another model repeated it on real processes.

**How it showed.** After a successful `prepare-downgrade`, the reason was "no membership lease in keyspace v2: no coordinator has answered yet" (N1).

**Cause and fix.** The status knew only renewal errors, and a server that has left does not renew. `lease_error` now names the departure, also during a graceful stop.

**Test.** `TestLeaseErrorNamesAPreparedDowngrade`.

**Cost.** None.
