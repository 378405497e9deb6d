# Bug 446: a long `find-list` deadlocked with under 1 GiB free

State: fixed

**Found by** a model that tested the fix of [bug 442](bug-442-list-spool-fills-disk.md), which caused it. No release has it.

**How it showed.** The data directory was on a volume of 900 MiB. `curl` got no byte for a list of 150,000 ids, and `find --from-file` through nginx ended with 504. With 2 GiB both worked.

**Cause.** The reader of the body waited for the lookups, whose results waited for the end of a body with a `Content-Length`.

**Fix.** The file may take half of the space that was free at the start of the request, and leaves between 64 MiB and 1 GiB. Beyond that, such a request ends with an error that names the disk.

**Tests.** `TestSpoolUsesHalfOfASmallDisk`, `TestFullSpoolFailsIfItsConsumerAwaitsTheEnd`. On a volume of 68 MiB, a list of 400,000 ids got that error from `curl` and through nginx, and all its results from a direct `find --from-file`.

**Cost.** One more `statfs` for each list. At the limit, a caller that sends a chunked list before it reads still waits.
