# Bug 420: random fault schedules miss the target for definite answers

State: open

**Found by** a model that ran `wayfern-lab seeds`.

**How it shows.** 99.23% of the calls outside faults are definite, or 99.67% without mass losses of disks. The target is 99.9%.

**Cause.** [Several classes](recovery-targets.md), mostly the holds and waits of [bug 149](bug-149-slow-recovery.md) and [bug 16](bug-16-mass-loss-blocks-absence.md).

**Test.** The rate that `wayfern-lab seeds` prints, which `make test` does not judge.
