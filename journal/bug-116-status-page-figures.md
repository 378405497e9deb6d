# Bug 116: the status page showed four wrong things

State: fixed

**Found by** a model that tested the status page in a browser.

**How it showed.** A p99 of 16 s for lookups of 10 s, "Stored 0" after a successful retry, clients at 100% when there were none, and a false alarm on returning to a hidden tab.

**Cause.** The latency buckets doubled. Stored counted first attempts. The timeline has a share of 1 without clients. The time of a hidden tab counted as the process's silence.

**Fix.** Each bucket is split in four, so a quantile is off by at most a quarter; the former bounds remain. Stored is the provided ids less the backlog. The chart has no line for clients while there are none; once there are some, earlier periods without any still show at 100%, as the gates count them. A hidden tab's time is left out.

**Tests.** `TestLatencyBucketIsAtMostAQuarterAboveItsLookups`, `TestStatusPageCountsRetriedAnnouncesAndNoAbsentClients`, `TestStatusPageIsNotStaleOnReturningToItsTab`.

**Cost.** The lookup histogram has 65 buckets instead of 17.
