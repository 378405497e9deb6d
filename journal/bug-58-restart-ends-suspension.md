# Bug 58: a restart ended the suspension after a removal

State: fixed

**Found by** a model that tested the replicas.

**How it showed.** After 2 of 3 holders crashed, 9 full servers restarted one by one, and the record on the third was `NOT_FOUND`.

**Cause.** The pending pull was kept only in memory.

**Fix.** The suspension is now a [verification](verification.md), which is saved with the view.

**Tests.** `TestShrinkKeepsTheLastHolderInEveryQuorum`. The tester's `restart_forgets_suspended_authority.py` passes.

**Cost.** That of the verification.
