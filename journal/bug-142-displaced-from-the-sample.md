# Bug 142: other providers' misses displaced a live provider from the sample

State: fixed

**Found by** a model's reading of the code, as a lead. A unit test shows it; it was not run on real processes.

**How it showed.** The completeness sample passed although a sampled provider kept renewing in v1 alone.

**Cause.** A round followed only the 4,096 misses that expire last. Withdrawn records, of other providers or of the same one, could take all those slots.

**Fix.** The slots are divided evenly among the providers, and each keeps at least its 4 latest misses, even beyond 4,096. A round that would follow over 32,768 fails. The round keeps a fingerprint of every other miss, up to 1,048,576. Once those should have expired, it reads their ranges again, and fails if one has been renewed.

**Tests.** `TestLaterMissesOfOtherProvidersDisplaceNoLiveProvider` fails without the fix, with 1 and with 4,595 other providers, with and without a leader change. So does `TestWithdrawnRecordsHideNoLiveRecordOfTheirProvider`. `TestContinualAbandonedRecordsOnlyDelayTheMark` shows that the mark still comes.

**Cost.** A checkpoint keeps its format, so a round that reached 4,096 misses has none until it has read their ranges again, and a new leader samples anew. While every sample has that many, the mark needs one leader for up to `record_lifetime`.
