# Bug 40: overlapping replacements left the intersection of their lists

State: fixed

**Found by** two models, which tested the clients and the providers.

**How it showed.** Two `provide --replace` commands both exited 0, and each withdrew what the other had added.

**Cause.** `ReplaceProvided` had no exclusion.

**Fix.** A replacement waits for any other, or for the end of its context. A model that tested this fix found that a request whose caller had gone went on waiting, and then added 16,384 ids: net/http does not see a disconnect behind an unread body. A waiting replacement now writes progress, which exposes it.

**Tests.** `TestOverlappingReplacementsLeaveOneOfTheirLists`, `TestWaitingReplacementEndsWhenItsCallerDisconnects`. The tester's `overlapping_replace.py` and `concurrent_replace.py` pass, with and without the trigger.

**Cost.** A replacement that reads an open pipe delays the next one.
