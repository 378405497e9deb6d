# Bug 281: a simulated stored record stayed unavailable to old readers

State: fixed

**Found by** a model that ran seeds 920000 to 925999.

**How it showed.** With seed 925112, the checker reported `record_lost` for one id that was `UNAVAILABLE` three times and never found again.

**Cause.** Nothing was lost. The reader's own limiter refused all three lookups without a packet, two of them in the seed's overload, and the checker took them as evidence about the servers. No old reader asked for that id again, so "never found again" was not tested either.

**Fix.** `lookup.Result.IsRefusedLocally` marks such a lookup. The history records it, and it counts as a failure, but during the load not towards a loss. Each run ends with a lookup of every tracked record by a reader of each version, repeated up to three times if it is `UNAVAILABLE`. The checker judges those answers, but leaves them out of success rates, which they would dilute.

The third refusal was needless: one slow lookup had two others waiting. The limiter now needs 4 waiting lookups before a wait of 500 ms starts an overload.

**Tests.** `TestLimiterRefusesNoneOfAFewWaitingOperations`, three cases of the checker's rule `record_lost`, `TestRunEndsWithALookupOfEachTrackedRecordByBothVersions` and `TestFinalLookupsReportRecordsThatTheLoadNeverRequested`. `TestSeedWithFailingLookupsLosesNoRecord` passes, but other changes have moved that seed's schedule.
