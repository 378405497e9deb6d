# Bug 311: stored content is slow for 10 s after a crash under load

State: partly fixed

**Found by** `lookup-crash-loaded.json`, in which a tenth of the servers crash at 70% of the capacity.

**How it shows.** Every stored record is found. But in the 20 s after the crash, the p99 to the first provider is 1,038, 447 and 671 ms in seeds 1 to 3, against 147, 118 and 186 ms before. The target is twice the calm value.

**Cause.** The time is lost after the removal, not at the crash. The absent lookups that waited for it read all replicas again, and later ones read around the successors' gaps. In one run that added a fifth to the reads, and the machines went from 3.1 to 3.9 busy cores of 4.

**Tried.** The [limiter's journal](limiter.md#a-tenth-of-the-servers-crash) has each step. They ended the refusals, and about halved that p99.

With the later rules for [occasional clients](occasional-clients.md), seed 1 has 129 ms before, 203 ms in the first 10 s and 750 ms in the next, when 3.8 of 4 cores are busy.

**Not tried.** Servers that answer a lookup's first read before other reads. It would gain little where the wait is for a core that several servers share.

**Test.** `TestCrashUnderLoadCostsNoLookupOfStoredContent`, whose assertion on the latency is expected to fail.
