# Bug 323: a restored catalog dropped an id that it had accepted

State: fixed

**Found by** a model that reviewed the code, and by three models that tested real processes.

**How it showed.** A catalog was restored from a backup. An id that had been withdrawn since was provided again while the link was down, and the peer restarted. It then adopted the earlier withdrawal and deleted the id, with nothing in the status.

**Cause.** Which ids had been provided again was kept only in memory. Adoption also removed such an id in one commit, and added it in one more for each group.

**Fix.** A call that names an id of an earlier run saves a request before it returns: one bit, under the first lease sequence of this run. The id gets a new serial if that sequence follows the withdrawal's. Sequences follow the clock, so the requests of this run, and those since a detected restore, count as later in any case. The serial is replaced in one transaction.

A plain flag was rejected. It would be in later backups too, and bring back every withdrawn id that had been provided twice.

**Tests.** `TestRequestOnARestoredCatalogSurvivesARestart` fails without the fix. `TestRequestInABackupDoesNotUndoALaterWithdrawal` covers the rejected flag. `TestEachSerialKeepsItsLastRequest` and `TestReplaceSerialsKeepsGroupsAndIndexes` cover the store.

**Cost.** One more commit for the first call of a run that repeats an id of an earlier run, and about 150 B in the catalog for each 1,024 serials with such an id. These are counted, not timed.

**What remains.** After a restore that is not detected, a request is still lost by a restart if the clock was earlier at its run's start than at the withdrawal.
