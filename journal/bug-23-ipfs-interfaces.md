# Bug 23: a failed lookup looks like no providers in IPFS interfaces

State: fixed; the error handling of other software is a limit

**Found by** a model's review of the journal and the documents.

**How it showed.** `FindProvidersAsync` closed its channel after a failure as it does after proven absence. A provide call gets 200 for unconfirmed records, and Kubo's deleted content stays announced.

**Cause.** libp2p's interface has no error result, and Kubo's protocol has no withdrawal.

**Fix.** The adapter repeats a lookup that is unavailable or refused until its context ends, so an empty channel with a live context means absence. At first it did so only with a deadline, but Bitswap cancels instead. The [connector](bug-120-kubo-drops-failed-calls.md) withdraws Kubo's deleted content.

**Limit.** Kubo, boxo's `contentrouter` and Helia's `getPeers` turn an HTTP error and an empty list into the same result, so no response separates them. Kubo drops its remaining keys after any status but 200, so another status for a saved but unconfirmed record would lose the others.

**Tests.** `TestFailedLookupKeepsItsChannelOpenUntilTheDeadline`, `TestFailedLookupWithoutADeadlineDiffersFromAbsence`, `TestConnectorFollowsKuboThroughCrashesAndFailedListings`.

**Cost.** During an outage, a caller waits until its context ends, instead of 10 s. `ShouldCloseOnError` is for one whose context never does.

**Test of what remains.** None. `FindProvidersAsync` of boxo's `contentrouter` has no error result, so no change in this project could make such a test pass.
