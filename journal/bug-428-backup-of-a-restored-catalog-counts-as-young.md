# Bug 428: a backup of a restored catalog counted as young before its withdrawals were adopted

State: fixed

**Found by** a model that read the code, and confirmed in a test.

**How it showed.** A provider was restored, and backed up before it had reached a server. The restore of that backup made no check, and kept an id without a record.

**Cause.** A backup's age counts from its own time, but such a catalog also lacks the withdrawals since the earlier backup. Holders drop those sooner, and the ids then return.

**Fix.** Until the restored catalog has been renewed, the header of a backup has a record lifetime of 1 ns. So its restore always looks up the ids. The format is unchanged.

**Test.** `TestBackupBeforeTheAdoptionOfWithdrawalsIsCheckedAtItsRestore` fails without the fix.

**Cost.** Such a backup needs the network for its restore, and loses the ids without a record, unless `--keep-lapsed` is given.

**Limit.** An undetected restore does not mark its backups ([bug 13](bug-13-restored-disks.md)).
