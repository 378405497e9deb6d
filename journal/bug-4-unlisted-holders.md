# Bug 4: a record on running but unlisted servers is missed

State: partly fixed; the rest shown impossible

**Found by** a model's review of the journal and documents.

**How it showed.** Three of a key's 20 closest running servers have no listing and hold its record. It is `NOT_FOUND`.

**Cause.** Readers ask only listed servers, and an unlisted one stores writes too.

**Fix.** A reader cannot wait for servers that nobody knows of, so those must not become holders.

- A server takes a provider's new records only after a recent grant or [listing check](../docs/protocol.md#announcing). That also closes the half of [bug 3](bug-3-staggered-splits.md) about a write after the cut.
- A removed server pushes its whole store to 3 replicas when its renewal fails. After a crash, or [a graceful stop](bug-209-no-push-after-a-failed-handoff.md), it asks its neighbors for their view at once, and pushes from then until it is listed again.

A grant's age first counted from its request. With a round trip of 100 ms, healthy servers then made checks, and `TestSilentBridgesDelayASingleAnnounceLittle` failed. It counts from the grant's arrival. The quorum model has no clock, so only the simulator checks this rule.

**Tests.** `TestUnlistedServersTakeNoWrite`, `TestRecordOnThreeUnlistedServersIsNotReportedMissing` and `TestServersThatAreCutOffOneByOneTakeNoWrite` fail without the fix. There is no script.

**Cost.** The small side of a split stores no new record. Without coordinators, a server that gets writes asks each fellow replica about once per renewal interval, and the writes of that moment wait a round trip. A restart costs one walk and, if the server was removed, comparisons until its first grant. Refusing renewals too caused [bug 148](bug-148-writes-refused-in-an-outage.md).

**Still open.** The record is `NOT_FOUND` from the start of its holders until the first push arrives. That took over 1 s while the push waited for a failed renewal, and now takes 50 to 100 ms in the simulator; a large store takes as long as its comparison. The test demands `FOUND` after 0.25, 1 and 1.5 s, and its lookup at the start is expected to fail.

No fix can close the window. Until a started holder's first message arrives, every other peer has seen exactly what it sees if the three have crashed for good, and then absence must be provable, or churn would make every key `UNAVAILABLE`. The holders are not ready meanwhile.

**With intents.** The reproduction on real processes got its 3 holders from a renewal after staggered cuts, which [no longer happens](thin-records.md). The window remains for a record that got there in another way. Withholding absence for every key with a filter entry would close it, and make all expired content `UNAVAILABLE` under ordinary churn.
