# Bug 172: a collision of short IDs made a joiner list a whole range

State: fixed

**Found by** a model that ran the simulator's tests with other seeds ([bug 26](bug-26-seed-dependent-tests.md)).

**How it showed.** A joiner with 1,000 records listed 123 of them to a source that had 10, in 1 of 16 seeds. The copy was complete.

**Cause.** A 16-bit short ID of the source matched another record of the joiner. The checksum exposed that, and the session fell back to a full list of the range. It pulls a sparse source's records instead only in ranges of over 1,024.

**Fix.** After a collision, a session that only pulls does so in any range where that is cheaper.

**Tests.** Seed 3 of `TestCopyFromANearlyEmptySourceListsNoRecords` fails without the fix. With it, 200 seeds pass.

**Cost.** None.
