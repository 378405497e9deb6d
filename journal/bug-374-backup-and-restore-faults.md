# Bug 374: six faults of backup and restore

State: fixed

**Found by** a model that tested the programs as their users do.

| Fault | Cause | Fix |
|---|---|---|
| In new-only, `wayfern-v1` asked to repeat a restore that could never succeed. | Its lookups are those of an old reader. | It exits 5 and names the way that works: `wayfern` restores a catalog that both programs run. |
| A restore that could not print its omitted ids failed after it had created the catalog. | The output was flushed last. | Each id is written before the catalog gets its name. |
| A stalled backup delayed SIGTERM by 30 s. | Closing the catalog waited for the blocked write. | The stop ends running backups. |
| A killed backup left its temporary file for good. | Nothing removed it. | The next backup removes those that no command has locked. |
| A backup of an empty peer replaced a good file. | It was complete. | That is refused. |
| After a restore, `provide verify` advised providing withdrawn ids again. | They count as missing until the peer has adopted their withdrawals. | While the peer is announcing, it advises to repeat the check. |

**Tests.** `TestOldSoftwareIsToldHowToRestoreInNewOnly`, `TestRestoreJudgesABackupByTheLifetimeOfItsTime`, `TestDrainEndsARunningBackup`, `TestBackupKeepsAFileWithIDsAndRemovesAbandonedOnes`, `TestAuditDuringAnnouncesDoesNotAdviseProvidingAgain`.

**Cost.** The backup of a peer that has withdrawn all its ids needs another file name, or the old file deleted.
