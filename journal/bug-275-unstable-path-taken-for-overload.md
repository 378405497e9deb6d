# Bug 275: an unstable path makes a reader refuse its own lookups

State: fixed

**Found by** a model that tested network paths.

**How it showed.** With 22 lightly loaded servers, 7 to 30% of a reader's lookups of stored records were `UNAVAILABLE` while its round trip drifted between 40 and 300 ms every 8 s, and 3 to 20% while its link dropped everything for 1 s in each 10 s. Some reasons said that the servers were overloaded, although none had reported that.

**Cause.** Late or missing replies lower the limit on lookups in flight, so the queue grows. After 750 ms of growth the reader counts as overloaded and refuses lookups that have waited 100 ms, and each refusal prolongs that state. The probe of [bug 133](bug-133-longer-path.md) runs once in 10 s, so it covers one step only.

**Tests.** `TestDriftingRoundTripCostsNoLookup`, `TestShortLinkOutagesCostNoLookup`.

Since the second fix of [bug 88](bug-88-split-refused-reachable-records.md), short outages cost no lookup. The drifting round trip still does, and so can replies that are all late for 700 ms.

**Tried and not kept.** While no server had been saturated for 10 s, the queue could grow for 4 s before refusals began. Both tests and the tester's script then passed. But a model that tested it found a collapse: a reader with a timeout of 2 s that overloaded its own downlink found nothing after 5 s, against 10 lookups a second before. Its waiting lookups timed out, so the queue stopped growing and the overload never started.

**Fix.** The [limiter's redesign](limiter.md). An overload now needs a wait of 2.5 s during which replies met queues, and a wait that the path probe explains does not count. The probe runs once for each backlog instead of once in 10 s. A waiting lookup keeps half of a short timeout, so the collapse above cannot happen. `TestBrieflySaturatedServersCostNoLookup` and `TestStalledServersCostNoLookup` cover the late replies.
