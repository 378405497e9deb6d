# Bug 109: failed reopens used up the space that was freed

State: fixed

**Found by** a tester (a model) of the servers.

**How it showed.** An operator freed 16 MiB in steps of 512 KiB, and the server stayed unready.

**Cause.** Each reopening flushed the log to a table, failed and left the partial table. Pebble deletes those only after it has opened.

**Fix.** Before each opening, tables that are newer than all live ones are deleted. Older ones stay, since the edit that made them obsolete may not be durable.

**Tests.** `TestSpaceThatIsFreedInSmallStepsAddsUp` fails without the fix. In `full_disk_stays_full.py` the server was ready once 2.5 MiB were freed. Its control passes.

**Cost.** One more listing of the directory for each opening.
