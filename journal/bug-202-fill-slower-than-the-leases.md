# Bug 202: records lapse if a fill is slower than their leases

State: not reached

**Found by** a model that tested histories of requests, on real processes (`throttled_step.py`).

**How it showed.** A running old provider had 6,000 `STORED` ids, a lifetime of 60 s and a `max_announce_rate` of 60 kB/s. After their last confirmed expiry, 75% were `NOT_FOUND` at the step to new-only without `await_complete`, and 55% after `resume-v1-writes` in serve-both. The status said that they were at risk, and they returned as the fill reached them.

**Cause.** In both cases a keyspace stops being written before the other is filled. The rate sufficed for leases, but not for all records within the remaining lease, which can be as short as 26 h by default.

**Why the provider cannot fix it.** The fill already runs at the rate's limit, so only the dropped keyspace could keep the records.

- Forward, renewing v1 would break the promise that new-only ends v1 writes. `await_complete`, the default, keeps them until v2 is filled.
- Back, v1 is marked complete after one horizon, and then proves absence whatever v2 has. So renewing v2 only postpones the miss.

A fix needs the coordinators to sample v2 against v1 before they mark v1 complete, and v2 to be written until then. That was not tried.

**Tests.** `TestRecordsOutlastAFillThatIsSlowerThanTheirLeases` shows the forward case, and is expected to fail.
