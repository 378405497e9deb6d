# Bug 150: a running provider stops renewing

State: fixed

**Found by** the checker's rule for lapses, in seed 22 of the simulator. The seed was not run on real processes.

**How it showed.** While 17 servers joined and 15% of links were cut, a provider stopped renewing in v1 for over 28 s, and its record lapsed. An old reader got `NOT_FOUND` (at c781ff1).

**Cause.** A rotation runs one page at a time. One page had no quorum for 48 of its 100 ids, and retried for 15 s after its last progress, against a lifetime of 10 s. For the last 19 s it sent a lease that had expired. Three other waits stalled a rotation in the same way:

- A silent region delayed the records of healthy ones by 15 s in each lap.
- A busy region did so for twice that, because each attempt had the whole timeout.
- An old provider renewed nothing in v2 while one new id could not be converted. This needs no short lifetime.

**Fix.**

- A write is not retried once its lease has expired.
- A page, or a conversion before it, may stall only until the rotation is overdue by a quarter of `record_lifetime` − `reannounce_interval`. Later pages share twice that, and each gets at least `request_timeout`. What is left goes to the backlog or to a sweep, whose retries are bounded likewise.
- A wait for busy servers ends at the deadline of its write.

**Tests.** `TestFailingRegionStallsNoRenewalInAnother`, `TestWriteEndsWhenItsLeaseExpires`, `TestFailingConversionStallsNoRenewalOfConvertedIDs` and seed 22 of `TestSeededBatchViolatesNoPromise` fail without the fix. Afterwards, 1,200 new seeds (500 from 730000, and 700 from 731000) had no violation.

**Cost.** A call whose timeout exceeds `record_lifetime` returns `UNCONFIRMED` when its lease expires; its ids are still retried. Each failing region still costs a lap one attempt, so `record_lifetime` − `reannounce_interval` must exceed a few request timeouts for each.
