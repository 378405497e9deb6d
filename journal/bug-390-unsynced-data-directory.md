# Bug 390: a new data directory was never synced

State: fixed

**Found by** 26 of 3,000 seeds of an earlier `TestRepeatedIOErrorsAreNeverClassifiedAsDamage`.

**How it showed.** On a file system where `fsync` inside a new directory does not make that directory durable, a loss of power lost a database with all its confirmed rows. No real file system was seen to do so.

**Cause.** Pebble syncs ancestors only up to the first that exists. That missed a data directory which the process or `init` had created, and the parents that a failed start had left.

**Fix.** Until a database has its watermark, opening it syncs all its ancestors.

**Tests.** `TestPowerLossKeepsADatabaseUnderUnsyncedDirectories` fails without the fix.

**Cost.** One sync for each ancestor, once for each database.
