# Bug 166: a lookup was unavailable just after its replica set had stopped

State: fixed

**Found by** a model that ran the simulator's tests with other seeds ([bug 26](bug-26-seed-dependent-tests.md)).

**How it showed.** The 20 replicas of a record, among 44 servers, stopped gracefully at once. In 3 of 24 seeds a client's next lookup was `UNAVAILABLE` after 10 s, although the successors had the record.

**Cause.** A peer that gets no replies doubles the time between its queries, which protects an overloaded network. It probes other servers at that pace, about four in 10 s, and drew them from the whole keyspace. Nearly half of those had stopped, so all its probes could go unanswered while the walk waited among the stopped servers.

**Fix.** Every other drawn probe goes to the half of the keyspace that the waiting query is not about. The others stay random, for a split in which only servers near the key are reachable.

**Tests.** Seeds 2 and 4 of `TestGracefulStopOfAWholeReplicaSetLosesNothing` fail without the fix. With it, 200 seeds pass.

**Cost.** None: the number and the pace of the probes are the same.
