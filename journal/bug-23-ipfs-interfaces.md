# Bug 23: a failed lookup looks like no providers in IPFS interfaces

State: partly fixed; the rest shown impossible

**Found by** a model's review of the journal and the documents.

**How it showed.** `FindProvidersAsync` closed its channel after a failure as it does after proven absence. A provide call gets 200 for unconfirmed records, and Kubo's deleted content stays announced.

**Cause.** libp2p's interface has no error result, and Kubo's protocol has no withdrawal.

**Fix.** With a deadline, the adapter repeats an unavailable lookup until then. An empty channel with a live context then means absence, unless this version is refused, which no retry mends.

The rest cannot be fixed here. Without a deadline the call must either block for ever or close the channel; it closes it, and calls `OnLookupError`. Kubo, boxo's `contentrouter` and Helia's `getPeers` turn an HTTP error and an empty list into the same result, so no response separates them. Kubo drops its remaining keys after any status but 200, so another status for a saved record would lose the others. Deleted content looks the same as disabled reproviding.

**Tests.** `TestFailedLookupKeepsItsChannelOpenUntilTheDeadline`. `TestFailedLookupWithoutADeadlineDiffersFromAbsence` is expected to fail.

**Cost.** During an outage, a caller with a deadline waits until it, instead of 10 s.
