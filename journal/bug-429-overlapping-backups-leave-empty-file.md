# Bug 429: overlapping backups left an empty file

State: fixed

**Found by** a model that tested the fix of [bug 374](bug-374-backup-and-restore-faults.md), which caused it. No release has it.

**How it showed.** Six loops ran `provide backup` for one file. After 66 of 6,290 commands the file was empty, and all exited 0.

**Cause.** A command created its temporary file and then locked it by name. In between, another removed it as abandoned. The lock created an empty file of that name, which was renamed over the backup.

**Fix.** A lock creates no file. A command whose file is gone once it has the lock starts with a new one.

**Tests.** `TestConcurrentBackupRemovesNoTemporaryFileInUse`.

**Cost.** None.
