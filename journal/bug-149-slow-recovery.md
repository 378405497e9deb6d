# Bug 149: recovery from mass faults overloads the servers

State: not reached

**Found by** a model that tested client histories.

**How it showed.** Under load and random faults, 34 of 53 processes were unready 45 s after the heal, and 295 of 988 lookups were `UNAVAILABLE`. A second run had 13 unready, and one of `e1c6e05` none.

**Cause.** Not proven. A stalled [verification](verification.md) repeats its finished pulls, which quadrupled idle CPU time.

**Tests.** None yet.
