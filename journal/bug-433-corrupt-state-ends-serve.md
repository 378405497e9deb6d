# Bug 433: a corrupt membership state ended `serve`

State: fixed

**Found by** a model that tested the fix of [bug 362](bug-362-unreadable-block.md) on real processes.

**How it showed.** With one flipped bit in the table of the state, the first start exited, and only the second repaired the store.

**Cause.** The state was first read after the store had been opened.

**Fix.** Opening a store reads its state.

**Tests.** `TestCorruptStateIsFoundByTheFirstStart` fails without the fix.

**Cost.** One read at a start.
