# Bug 352: the withdrawn entries of one key stalled all reads

State: fixed

**Found by** a code review of `6739bd8b`, and shown on real processes by a tester. Both are models.

**How it showed.** A provider announced and withdrew one id 4,000 times, and then announced 3,500 others singly. Ten lookups of that id made all content `UNAVAILABLE` for 15 to 30 s.

**Cause.** Reads and writes scanned every withdrawn row of a key. The ranking did so once for each logged write of their provider, under its mutex, and each waiting read occupied a worker.

**Fix.** The ranking reads each changed provider once. After 256 consecutive withdrawn rows, a page, a ranking and a write ask the index for the next entry that is not withdrawn, and seek there. A provider adds no entry that is withdrawn already to a key under which it has 256. [withdrawn-entries.md](withdrawn-entries.md) says why none is evicted.

**Tests.** `TestWithdrawnEntriesOfOneKeyAreNotScanned` allows 2,000 rows for each read or write beside 20,000 withdrawn entries. Without the fix a write scans 20,001, and a read after 200 writes 4,060,483. On real processes the ten lookups take up to 30 ms, and none of 287 others fails.

**Cost.** None was found. The skip is still linear in the withdrawn entries of the key, but reads only memory. While the index is pending after a start, a read scans all their rows.
