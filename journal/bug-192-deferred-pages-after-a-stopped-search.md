# Bug 192: a lookup waited for the fetches of a search that had stopped

State: fixed

**Found by** a model that read the code of bug 161's fix. It was reproduced only in the simulator.

**How it showed.** A new reader was paused across the step to new-only, while its v2 digests waited behind three fetches in v1. Its lookup of a stored record then made no progress.

**Cause.** Deferred replies were resumed only when a read ended, and a stopped search ignores the ends of its reads.

**Fix.** Removing a search resumes them.

**Test.** `TestLookupFetchesV2PagesAfterItsV1SearchStops` fails without the fix.

**Cost.** None.
