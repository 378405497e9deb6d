# Bug 311: stored content is slow for 10 s after a crash under load

State: partly fixed

**Found by** `lookup-crash-loaded.json`, in which a tenth of the servers crash at 70% of the capacity.

**How it shows.** Every stored record is found. But in the 20 s after the crash, the p99 to the first provider is 1,038, 447 and 671 ms in seeds 1 to 3, against 147, 118 and 186 ms before. The target is twice the calm value.

**Cause.** The time is lost after the removal, not at the crash. The absent lookups that waited for it read all replicas again, and later ones read around the successors' gaps. In one run that added a fifth to the reads, and the machines went from 3.1 to 3.9 busy cores of 4.

**Tried.** The [limiter's journal](limiter.md#a-tenth-of-the-servers-crash) has each step. They ended the refusals, and about halved that p99.

With the later rules for [occasional clients](occasional-clients.md), seed 1 has 129 ms before, 203 ms in the first 10 s and 750 ms in the next, when 3.8 of 4 cores are busy.

At `24283042`, seeds 1 to 3 have 133, 123 and 146 ms before the crash. Each row is one run of each seed, and a p99 moves by a third with any change.

| Attempt | p99 after the crash, ms |
|---|---|
| none | 1,106, 474, 593 |
| Up to 64 waiting lookups read their nearest replicas, at any limit | 509, 406, 533 |
| … and every second round of reads waits for the lower limit | 492, 388, 428 |
| The first, unless servers refuse reads; and lookups share their polls of a view | 753, 489, 580 |

None was kept: the first two remove protections against a real overload, and the third is within the noise.

**The limit.** The removal voids every answer in flight, and about 300 lookups have waited for it. That is over a second of extra work, on machines with a fifth of their time to spare. Even with the second attempt, the median to the first provider was 222 ms in the second after the removal, with queues of 112 ms at the median and 339 ms at p99. That second alone has 5% of the samples.

With [first providers first](first-providers-first.md), seed 1 has 831 to 1,086 ms. That sheds work only after 2.5 s of excess, and this one is shorter.

**Not tried.** Servers that answer a lookup's first read before other reads. It would gain little where the wait is for a core that several servers share.

**Test.** `TestCrashUnderLoadCostsNoLookupOfStoredContent`, whose assertion on the latency is expected to fail.
