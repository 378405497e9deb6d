# Bug 142: other providers' misses displaced a live provider from the sample

State: fixed

**Found by** a model's reading of the code, as a lead. A unit test shows it; it was not run on real processes.

**How it showed.** The completeness sample passed although a sampled provider kept renewing in v1 alone.

**Cause.** A round followed only the 4,096 misses that expire last. Other providers' withdrawn records could take all those slots.

**Fix.** The slots are divided evenly among the providers, and each keeps at least its 4 latest misses, even beyond 4,096. A round that would follow over 32,768 fails. Within one provider it remains a sample: its own later withdrawn records can stand for its live ones.

**Tests.** `TestLaterMissesOfOtherProvidersDisplaceNoLiveProvider` fails without the fix, with 1 and with 4,595 other providers, with and without a leader change.

**Cost.** A checkpoint keeps its format, so a round has none while it follows over 4,096 misses, and a new leader samples again. A round that reached that number waits for the expiry of its latest miss.
