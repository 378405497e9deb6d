# Bug 202: records lapse if a fill is slower than their leases

State: fixed

**Found by** a model that tested histories of requests, on real processes (`throttled_step.py`).

**How it showed.** A running old provider had 6,000 `STORED` ids, a lifetime of 60 s and a `max_announce_rate` of 60 kB/s. After their last confirmed expiry, 75% were `NOT_FOUND` at the step to new-only without `await_complete`, and 55% after `resume-v1-writes` in serve-both. The status said that they were at risk, and they returned as the fill reached them.

**Cause.** In both cases a keyspace stops being written before the other is filled. The rate sufficed for leases, but not for all records within the remaining lease, which can be as short as 26 h by default.

**Fix.**

- While a provider fills the lowest required keyspace, its rate limit is the higher of `max_announce_rate` and the rate that ends the fill by its deadline. With a quarter of `record_lifetime` − `reannounce_interval` left, there is none. This lasts through the retries of failed pages and across restarts, until the fill ends or its records have expired. Refusing ids instead would not protect a catalog whose rate is lowered later, as the script's is.
- After a step back, an old provider goes on renewing v2 as best effort until it has filled v1. A new provider always did.
- A retry resent a whole cell for one failed page. It now compares 16 ranges of positions first. A server got 571 entries instead of 1,489, in a test with 1,500 ids.

**What that left.** A link, or servers, that cannot take the records before their last confirmed expiry. The records are then `NOT_FOUND` until the fill reaches them, as those of any provider whose renewals fail.

- Back, v1 is marked complete after [two horizons](bug-235-withdrawal-during-v1-fill.md), although v2 may still have such records. Readers that need absence in v2 as well were tried. The test's v1 case passed, but after the last v2 server was downgraded, absent content was still `UNAVAILABLE` for both readers three horizons later. A reader cannot tell that rollback from a split.
- A sample of v2 against v1 is impossible. A v2 holder lacks the multihash, so it cannot compute a record's v1 position. That is the privacy promise.
- Forward without `await_complete`, the provider could keep the records only by renewing v1, which would break the promise that new-only ends v1 writes. Waiting for it is what `await_complete`, the default, does.

**Second fix.** [Passes](proven-completeness.md). Holders convert v1's records before v1 writes stop, or in a large network [soon after](proven-completeness.md#a-stop-that-fits-60-million-records), so a provider needs to send v2 only leases. Back, a provider marks its leases while its fill of v1 is pending, and v1 is complete only when v2 has no such lease.

**Tests.** `TestRecordsOutlastAFillThatIsSlowerThanTheirLeases`, `TestRecordsOutlastAFillOfV1ThatExceedsTheHorizon`, `TestFillExceedsMaxAnnounceRateToEndBeforeTheExpiry`, `TestOldProviderRenewsV2UntilItHasFilledV1` and `TestRetryResendsOnlyTheDifferingRangesOfACell` fail without their fixes. `TestMaxAnnounceRateIsExceededOnlyAsFarAsAFillNeeds` and `TestMaxAnnounceRateHoldsForAFillOfExpiredRecords` bound the rate. The script passes in both directions at 60 kB/s, and back with a new provider at 10 kB/s, as do its controls. `TestRecordsOutlastAFillThatTheNetworkDelays` fails in both directions without the second fix.

**Cost.** `max_announce_rate` is no hard limit during such a fill, and other announces share the higher rate. With a limit of 2 kB/s, 1,500 ids, 8 servers and a lifetime of 4 minutes, a provider sent 8 to 9 kB/s. It logs a warning. During a fill of v1, an old provider also sends v2 its leases, and the ids that it adds. A retry of a large cell sends each server up to 16 more `Extend` requests.
