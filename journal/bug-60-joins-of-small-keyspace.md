# Bug 60: joiners of a small keyspace proved absence without a copy

State: fixed

**Found by** a model that tested the replicas.

**How it showed.** 33 servers joined 3, and records on those 3 were `NOT_FOUND`.

**Cause.** An epoch with fewer than F+3 members was covered for free, since it has no confirmed write. It can have records on 3 holders.

**Fix.** That coverage is withheld until the joiner has pulled from the listed members of that epoch ([verification](verification.md)).

**Tests.** `TestJoinersOfASmallKeyspaceCopyBeforeTheyProveAbsence`. The tester's `growth_from_small_keyspace.py` passes.

**Cost.** That of the verification.
