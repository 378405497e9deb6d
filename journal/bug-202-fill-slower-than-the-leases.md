# Bug 202: records lapse if a fill is slower than their leases

State: partly fixed; the rest not reached

**Found by** a model that tested histories of requests, on real processes (`throttled_step.py`).

**How it showed.** A running old provider had 6,000 `STORED` ids, a lifetime of 60 s and a `max_announce_rate` of 60 kB/s. After their last confirmed expiry, 75% were `NOT_FOUND` at the step to new-only without `await_complete`, and 55% after `resume-v1-writes` in serve-both. The status said that they were at risk, and they returned as the fill reached them.

**Cause.** In both cases a keyspace stops being written before the other is filled. The rate sufficed for leases, but not for all records within the remaining lease, which can be as short as 26 h by default.

**Fix.** After a step back, an old provider goes on renewing v2 as best effort until it has filled v1. A new provider always did.

**What is left.**

- Back, v1 is marked complete after one horizon, and then proves absence whatever v2 has. A fill that takes longer still gives `NOT_FOUND`: up to 4 of 60 sampled ids of a new provider at 60 kB/s. `TestRecordsOutlastAFillOfV1ThatExceedsTheHorizon` shows it, and is expected to fail. It passed when readers needed absence in an incomplete v2 as well. That change was left out for lack of time to test it, and because it would allow no `NOT_FOUND` once v2 has lost its servers. A sample of v2 against v1 was not tried.
- Forward without `await_complete`, only v1 could keep the records, and renewing it would break the promise that new-only ends v1 writes.

**Tests.** `TestOldProviderRenewsV2UntilItHasFilledV1` fails without the fix. The script's step back passed once each at 60 and 120 kB/s, as did its control. `TestRecordsOutlastAFillThatIsSlowerThanTheirLeases` shows the forward case, and is expected to fail.

**Cost.** During that fill, the provider also sends v2 its leases, and the ids that it adds.
