# Bug 272: a wiped holder did not count after a graceful stop

State: fixed

**Found by** a model that tested the fixes of holds in several regions, on real processes (`wiped_holder.py cut_a,cut_b,wipe_c,2,term_c`; it passes without the stop).

**How it showed.** Two holders of a record that was never `STORED` were cut off. The third was wiped, and stopped before their removal. They did not become suspects, and the record was `NOT_FOUND`.

**Cause.** The fix of [bug 138](bug-138-wiped-suspect-ends-hold.md) sought replaced disks only among the members.

**Fix.** Coordinators search the former members too, and mark them in a past view with a suspect. Servers count the disk as in [bug 271](bug-271-hold-is-lost-with-its-successors.md).

**Test.** `TestWipedHolderCountsInAHoldAfterItsDeparture` fails without the fix. The script and its control pass.

**Cost.** That of bug 138.
