# Bug 4: a record on running but unlisted servers is missed

State: not reached

**Found by** a model's review of the journal and documents.

**How it showed.** Three of a key's 20 closest running servers have no listing and hold its record. It is `NOT_FOUND`.

**Cause.** Readers ask only listed servers, and an unlisted one stores writes too.

**Test.** `TestRecordOnThreeUnlistedServersIsNotReportedMissing`, expected to fail.

**Design.** A reader cannot wait for servers that nobody knows of, so those must not become holders: the first part of [bug 3](bug-3-staggered-splits.md)'s design. The test plants its record, and must then write it through a provider. An unlisted server should also push its keys as soon as it learns of its removal, as one with a full disk does.
