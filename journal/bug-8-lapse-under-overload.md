# Bug 8: a running provider's records lapsed under lasting overload

State: fixed

**Found by** a model's review of the journal and the documents.

**How it showed.** Once, at 15db5d2, on a machine whose fsync took 1.2 s: [the promise check](promise-check.md) has the collapse.

**Failed attempts.** Two overload runs on real processes at e1c6e05 missed none of 1,224 lookups, and `TestRecordsOutlastALongOverload` passes. Both overload the servers' CPU, on healthy disks. [Bug 150](bug-150-renewals-stall.md) fixed two other causes of late renewals. The wrong guess afterwards was that only the test's short lifetime had failed, and no part of the product.

**Reproduction.** In the simulator, with the action `slow_disk`, two new providers and 12 servers in new-only:

| Added to each fsync; lifetime | Announces meanwhile | `NOT_FOUND` before | After the fix |
|---|---|---|---|
| 1.2 s on all peers; 40 s | none | 0 of 1,932 | not run |
| 1.2 s on servers only; 40 s | about 1/s | 0 of 1,883 | not run |
| 1.2 s on all peers; 40 s | about 1/s | 291 of 1,882 | 0 |
| 3 s on all peers; 10 min | about 1/s | 451 of 1,837 | 0 |

**Cause.** A provider edits its catalog in one serial queue, and each of up to 64 running announces has an edit with its own commit in it. Each page of a renewal signs its leases in the same queue, so it waited for all of them: up to 154 s a page at 1.2 s an fsync, while the announces kept succeeding. A default lifetime does not prevent that, since a lap over a large network has thousands of pages.

**Fix.** A page's edit goes ahead of the waiting ones. It has read its items and fixed its expiry before, so it depends on none of them.

**Not done.** Merging the waiting announces into one commit would also raise their rate on a slow disk. With slow fsyncs on the coordinators too, they keep no leader, so absence is `UNAVAILABLE`; stored records stayed `FOUND`.

**Tests.** `TestRecordsOutlastSlowDisksUnderAnnounces` in the simulator, and `TestRecordsOutlastSlowFsyncsUnderAnnounces` on real processes. Both fail without the fix.
