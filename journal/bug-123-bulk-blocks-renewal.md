# Bug 123: a long bulk announce stopped the renewal of earlier ids

State: fixed

**Found by** a model that checked client histories.

**How it showed.** With no fault, 50 `STORED` ids lapsed while their provider streamed 20,000 more over a slow link, for longer than `record_lifetime`.

**Cause.** The renewal's page had the ids that the stream had yet to send. It sent them too, through the same throttle, and the next renewal waited for that.

**Fix.** While 1,024 ids or more in all are being announced or retried, a page is split at their first serial. The earlier part is renewed as usual. The later part gets only its leases, and if that confirms nothing, a sweep follows the transfer. Until then the status has that part's last confirmed expiry.

A tester found two gaps in the first version. It counted each call by itself, so 20 calls of 1,000 ids still blocked the renewal. And an old provider's renewal waited for the stream's conversions; it now leaves unconverted ids to that sweep.

**Tests.** `TestLongBulkAnnounceDelaysNoRenewal`, `TestManySmallCallsDelayNoRenewal`, `TestConversionsOfALongStreamDelayNoRenewal`. The tester's `bulk_blocks_renewal.py` passes, with and without the trigger. `small_calls_block_renewal.py` and `old_bulk_blocks_renewal.py` pass with it.

**Cost.** Two `Extend` requests for each server during such a transfer, and a sweep after it, at most 64 in an interval. A transfer of over 35 hours can show as at risk although its leases arrive. If those leases fail, they are retried only by the next lap or the sweep.
