# Bug 60: joiners of a small keyspace proved absence without a copy

State: fixed

**Found by** a model that tested the replicas.

**How it showed.** 33 servers joined 3, and records on those 3 were `NOT_FOUND`.

**Cause.** An epoch with fewer than F+3 members was covered for free, since it has no confirmed write. It can have records on 3 holders.

**Fix.** That coverage is withheld until the joiner has pulled from the listed members of that epoch ([verification](verification.md)).

**Tests.** `TestJoinersOfASmallKeyspaceCopyBeforeTheyProveAbsence`. The tester's `growth_from_small_keyspace.py` passes.

**Full joiners.** The first fix made a joiner wait if its quota refused the pull. A second tester, a model, showed that a sparse v2 at its quota then left 29 of 32 upgraded servers unready, since those servers were no sources either. The second gave it the coverage anyway, which hid the refused records. Now it gains the coverage, and saves the refused sources as [dependencies](../docs/protocol.md#verification), which readers must read and copiers inherit. `TestFullJoinersOfASmallKeyspaceBecomeReady` fails without that.

**Cost.** That of the verification. While 3 replicas depend on a server, its silence makes absent content `UNAVAILABLE` until its removal.
