# Bug 265: an old provider on a slow link never converted a long list

State: fixed

**Found by** a model that tested old clients and bridges.

**How it showed.** In new-only, a `wayfern-v1` provider with an uplink of 0.25 to 2 Mbit/s sent no `Store` for a list of 10,000 ids, while its `Convert` requests offered 3 to 10 times the link's rate. A provider with 5,000 `STORED` ids that was downgraded with a new address lost all of them.

**Cause.** A batch always had 1,024 ids, and 16 ran at once. The throttle counts neither replies nor overdue requests, so the requests timed out together. Their lateness made the provider ask up to 6 more bridges. One failed batch discarded the conversions of all others.

**Fix.** Announces, fills, checks and final leases share this code.

- A window bounds the bytes of unfinished batches, counting the larger of request and reply. It starts at 320 ids, grows while replies are prompt, and halves when they queue for a third of the request timeout.
- A batch is sized when it starts: a quarter of the window, and at most a `Store`. After a failed batch, the window has room for one of 80 ids. Calls of up to 40 ids do not wait for it.
- A further bridge is asked only after twice the recent latency without a reply.
- Converted batches are saved after a failure too.
- An update of the index waits for an announce that is converting the same ids.

Three bridges must still agree, and a record is still sent only after its conversion is saved.

**Tests.** These fail without the fix: `TestOldProviderConvertsAListOverASlowLink` and `TestOldProviderConvertsAListAfterItsLinkSlowsDown`, each with slow uplinks and downlinks, `TestDowngradedProviderWithANewAddressKeepsItsCatalogOverASlowLink` and `TestFailedConversionSavesItsConvertedBatches`. `TestConversionBehindStalledBatchesKeepsItsTimeout` checks that the window extends no call. The tester's `conversions_on_slow_link.py` and `downgrade_on_slow_link.py` pass, with and without the trigger.

A model that tested this fix found two faults in it. Any wait for the throttle restarted the timeouts of all waiting calls, so 8 calls in a split took about 100 s each; now only the wait's duration is added. And the lowest latency never aged, so a longer path kept the window at its minimum; a batch at the minimum now replaces it. `TestShortThrottleWaitsOfFailedBatchesExtendNoCall` and `TestConversionWindowGrowsAgainAfterTheRoundTripRises` fail without these. [Bug 278](bug-278-conversions-outlast-their-timeout.md) is what remains of the first.

Old readers do not share the mistake. With 32 lookups at once and 256 kbit/s in either direction, all 800 got the right answer. Long lists are [bug 161](bug-161-pages-from-every-replica.md).

**Cost.** The window takes some round trips to grow. These are the milliseconds of one announce in the simulator, with 8 servers, a round trip of 80 ms and no limit on bandwidth:

| Ids | First call, before | After | Second call, before | After |
|---|---|---|---|---|
| 1 | 164 | 164 | 163 | 163 |
| 100 | 246 | 246 | 242 | 242 |
| 1,000 | 409 | 567 | 405 | 489 |
| 16,000 | 890 | 1,211 | 493 | 573 |
| 16,000, one silent bridge | 1,214 | 1,618 | 624 | 811 |

If two of the first three bridges are silent, the first call of over 40 ids asks a fourth only after half a request timeout, and each further one after as long again. With 4 of 10 servers paused, 3 of 12 such calls were `UNCONFIRMED` at a timeout of 2 s.

**Limit.** A repeated announce, and a retry of up to 65,536 unconfirmed ids, convert ids again although their conversions are saved. That costs about 150 B an id in each direction. A list's first `Store` follows its last conversion.
