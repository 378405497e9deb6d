# Bug 365: postponed merges ended in a write stall

State: fixed

**Found by** a model that compared the code with Pebble's, and shown on the store alone.

**How it showed.** With 40 MiB free, write 126,043 and then `Close` blocked.

**Cause.** Pebble stops writes at 1,000 sorted runs until a merge, and the store postponed all merges for lack of space.

**Fix.** There is no such limit. The runs are bounded by the disk, whose end the store already handles.

**Tests.** `TestPostponedMergesNeverStallWrites` fails without the fix.

**Cost.** None before the former limit. Beyond it reads keep slowing until space is freed.
