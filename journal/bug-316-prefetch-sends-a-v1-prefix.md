# Bug 316: a prefetch sent v1 the prefix of stored content

State: fixed

**Found by** a model that tested the lookup's changes on real processes, before any release had it.

**How it showed.** With 43 servers and a complete v2, 5 replicas lacked a stored record. In 8 of 10 such rounds, a new reader's lookups included one that sent walk queries to v1.

**Cause.** After one empty reply in v2, the reader fetched the view of the v1 region. That was meant to reveal only the region, but a walk's queries have the same prefix as a read.

**Fix.** The reader turns to v1 only once F+1 replicas lack the record.

**Test.** `TestReaderSendsV1NothingForAStoredRecordThatFReplicasLack` fails without the fix. On real processes, 10 of 10 such rounds now send v1 nothing.

**Cost.** Without a cached view of v1, an absent lookup starts that walk at the sixth reply instead of the first. That was not measured.
