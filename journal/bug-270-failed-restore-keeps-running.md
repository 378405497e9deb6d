# Bug 270: a coordinator that could not read its snapshot panicked

State: fixed

**Found by** a model that tested the fixes of the coordinators and stores.

**How it showed.** A coordinator whose snapshot had an unknown format sometimes panicked at its start, instead of printing the error.

**Cause.** The Raft node had scheduled its first batch before it restored the snapshot, and ran it after the failure.

**Fix.** A failed start cancels that timer.

**Tests.** `TestNodeThatCannotRestoreItsSnapshotStaysStopped` fails without the fix.

**Cost.** None.
