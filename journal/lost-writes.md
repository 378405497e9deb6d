# Detecting lost durable writes

After a clean stop and one flipped bit in the catalog's log, a provider started silently with 0 of 60 ids. Pebble's log format tells corruption from a torn write only when a later 32 KiB block vouches for it, so damage in the last block, a truncated log and a deleted log all look like a crash. A server was protected only as far as its last renewal's counter.

| Option | Result |
|---|---|
| Flush the memtable at a clean stop | Not built: no help after a kill, and a lost manifest tail has the same effect. |
| A second file, synced with every update | Not built: doubles the fsyncs of every write. |
| Pebble's sequence number in a file that is written after each sync and not synced | The first design. It misses a gap: with two live logs, as during a flush or on a full disk, Pebble opens without the older one and the sequence number is as high as before. |
| That file, plus a row per update that deletes its predecessor's | Chosen. A gap leaves two rows, a lost end a low number. It replaced the sequence check of the reopening after a full disk. |

A test flips, truncates, empties and deletes each file of a store with tables and two logs. What it and its neighbours found:

- A flipped bit in the manifest dropped the first flush, and with it the first row, so one row remained and the store opened with 200 of 300 records. The missing format row now counts as row 0.
- After a failed write, the fail-stop file system discards tables that Pebble believes to exist. Reading one raises Pebble's corruption event, which would have marked a merely full disk as damaged. Only a first failure counts.
- A normal open replays the log, flushes, and deletes the log with everything after the bad record. The check therefore opens read-only first; with the bit flipped back, all 60 ids return.

A server keeps its records when only the end is lost. Emptying the store would be simpler, but a fault that all servers share, such as disks that ignore fsync, would then turn a few seconds of loss into all of it.

The watermark is inside the database's directory. Beside it, it would also notice a deleted or restored directory, but those are the documented ways to wipe a server and to restore a catalog.

The cost is within the noise: 172, 195 and 195 µs of CPU for a single announce, against 198, 187 and 183 µs, in alternating runs of `BenchmarkServer` on a loaded machine. A store has one more descriptor.

## False alarms

A false alarm empties a server or stops a provider, so a test cuts the power before each of about 340 file operations, across openings, flushes and failed syncs, and always spares the watermark. The numbering never raised one. Pebble did, in half of the runs: it creates a manifest and its marker and only then syncs the directory, so the marker could survive alone. The directory is now synced between the two. 120 `SIGKILL`s of a provider, servers and coordinators during bulk announces raised none.
