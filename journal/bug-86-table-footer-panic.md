# Bug 86: one flipped bit in a table's footer panicked every start

State: fixed

**Found by** a tester (a model) of the coordinators.

**How it showed.** A coordinator panicked in Pebble at each start, instead of replacing its log and rejoining.

**Cause.** No checksum covers the footer's format version, and Pebble parsed the blocks in the wrong format.

**Fix.** Opening a table of another version returns a corruption error. Recovering from the panic would not do, since a compaction's goroutine may be the first to open the table.

**Tests.** `TestEveryFlippedBitOfATableFooterIsHarmlessOrDamage` flips all 424 bits, and panics without the fix. `corrupt_table_footer_panics.py` and its control pass.

**Cost.** Two more system calls for each table that is opened.
