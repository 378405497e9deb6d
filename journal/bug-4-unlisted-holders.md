# Bug 4: a record on running but unlisted servers is missed

State: partly fixed

**Found by** a model's review of the journal and documents.

**How it showed.** Three of a key's 20 closest running servers have no listing and hold its record. It is `NOT_FOUND`.

**Cause.** Readers ask only listed servers, and an unlisted one stores writes too.

**Fix.** A reader cannot wait for servers that nobody knows of, so those must not become holders.

- A server takes a provider's `Store` or `Extend` only after a recent grant or [listing check](../docs/protocol.md#announcing). That also closes the half of [bug 3](bug-3-staggered-splits.md) about a write after the cut.
- A removed server whose renewal fails pushes its whole store to 3 replicas. Until then, a process that has just started looks like the crashed one that it was.

A grant's age first counted from its request. With a round trip of 100 ms, healthy servers then made checks, and `TestSilentBridgesDelayASingleAnnounceLittle` failed. It counts from the grant's arrival. The quorum model has no clock, so only the simulator checks this rule.

**Tests.** `TestUnlistedServersTakeNoWrite`, `TestRecordOnThreeUnlistedServersIsNotReportedMissing` and `TestServersThatAreCutOffOneByOneTakeNoWrite` fail without the fix. There is no script.

**Cost.** The small side of a split stores no new record. Without coordinators, a server that gets writes asks each fellow replica about once per renewal interval, and the writes of that moment wait a round trip.

**Still open.** Between the start of an unlisted holder and its first failed renewal, about a second, its record is `NOT_FOUND`. The test looks up after 1.5 s.
