# Bug 238: the step to new-only lifted the rate limit of a first announce

State: partly fixed; the rest not reached

**Found by** a model that tested the fix of [bug 202](bug-202-fill-slower-than-the-leases.md), which caused it, on real processes (`step_lifts_rate_without_fill.py`).

**How it showed.** A new provider began to announce 40,000 ids in prefer-new, with a `max_announce_rate` of 50 kB/s. From the step it sent 2.0 to 3.6 MB/s, although v2 lacked no `STORED` id.

**Cause.** A page defers the ids of a long transfer with its own confirmed expiry, even if they were never stored. The fill's deadline covered every serial at the step, so they counted as stored ids that v2 lacked.

**Fix.** The deadline covers only the ids from before the provider's start or its last announce that did not require v2, and those below the watermark of [bug 224](bug-224-restart-unpaces-v1-fill.md).

**What is left.** A provider that restarts during such an announce, before the step, still exceeds its limit. Its saved state does not distinguish these ids from failed pages of a fill, which must not lapse. Saving that would keep earlier releases from opening the catalog meanwhile.

**Tests.** `TestMaxAnnounceRateHoldsForAFirstAnnounceAtNewOnly` fails without the fix. The script passes, as does its control. `TestMaxAnnounceRateHoldsForARestartedFirstAnnounceAtNewOnly` shows what is left, and is expected to fail.

**Cost.** None known.
