# Bug 10: a split lowered the write quorum

State: partly fixed

**Found by** a model's review of the journal and the documents.

**How it showed.** With 10 of 24 servers on the coordinators' side of a split, an announce was `STORED` on those 10, and 5 would have done.

**Cause.** The quorum was all but F of the listed members.

**Fix.** Suspects count as replicas that have not answered, up to 20 in all. A keyspace that really is small, or has shrunk by churn or by graceful stops, still needs all but F of its servers. The provider's `write_error`, which `provide` and `provide status` print, names the suspects and the remedies.

**Tests.** `TestSplitDoesNotLowerTheWriteQuorum`, `TestSplitLongerThanTheWriteGraceLowersNoQuorumUntilServersJoin`, and `TestSplitOfMostServersConfirmsNoRecordOnTheRest` on real processes, which [replaces the script](test-changes.md#the-script-of-bug-10). `TestDeclareCrashedEndsTheWaitForTwoThirdsOfTheServers` demanded `STORED` from 10 members beside 30 suspects, and was [changed](test-changes.md).

**Cost.** With over F suspects and under 15 members, announces are `UNCONFIRMED` until the suspects return, servers join, the hold ends or an operator declares them crashed. The records are still written, found and retried. Since [bug 2](bug-2-hold-ends-at-write-grace.md) a hold lasts at least H. Counting suspects only for G, or not counting those that a joiner has replaced, would cost less. But the coordinators' side cannot tell whether a suspect runs, so either lowers the quorum in a long split.

The same holds for [replacements in a small network](operator-remedies.md#replacements-in-a-small-network).

**Test of what remains.** `TestAnnounceIsStoredAfterTwoReplacementsInASmallNetwork` is expected to fail.
