# Bug 60: joiners of a small keyspace proved absence without a copy

State: partly fixed

**Found by** a model that tested the replicas.

**How it showed.** 33 servers joined 3, and records on those 3 were `NOT_FOUND`.

**Cause.** An epoch with fewer than F+3 members was covered for free, since it has no confirmed write. It can have records on 3 holders.

**Fix.** That coverage is withheld until the joiner has pulled from the listed members of that epoch ([verification](verification.md)).

**Tests.** `TestJoinersOfASmallKeyspaceCopyBeforeTheyProveAbsence`. The tester's `growth_from_small_keyspace.py` passes.

**Still open.** A joiner whose quota refuses the pull gains the coverage anyway: `TestFullJoinersOfASmallKeyspaceBecomeReady`. The first fix made it wait. A second tester, a model, showed that a sparse v2 at its quota then left 29 of 32 upgraded servers unready, with no fault, since those servers were no sources either. Its `full_sparse_keyspace_blocks_upgrades.py` passes now. A full joiner could instead be a source of confirmed writes, and withhold only its own authority.

**Cost.** That of the verification.
