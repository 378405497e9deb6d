# Bug 13: a restored disk vouched for writes that it had lost

State: fixed for files; shown impossible for snapshots

**Found by** a model's review of the documents, and shown by the models that tested client histories and servers.

**How it showed.** 18 of 20 servers were restored from backups taken during a coordinator outage. A `STORED` record was `NOT_FOUND` while its 2 intact holders were cut off.

**Cause.** The disk counter rises only with grants, so a backup newer than the last one passes.

**Fix for servers.** Every start without a clean stop is treated as a restore, by [verification](verification.md). The server also waits for a removed replica, unless F+1 servers that did not restart vouch for the view. A clean stop is trusted, because no process acknowledges a write before coordinators have accepted a counter that it raised itself.

**A coordinator restored from a backup** was detected only if a reachable coordinator had heard of its lost writes. Waiting for all the others would stop a live majority, and no rule among coordinators alone can do better: to the one that missed those writes, a restore looks like a restart. So servers are witnesses. Each renewal names the latest epoch that its server knows, and until a restarted coordinator has followed a leader, it votes for no log that ends before the epoch of 3 servers, or of most that it has heard (`witness.go`). That also stops the restore or wipe of all coordinators. `TestRestoredDiskDoesNotVoteAgainstTheServers` and `TestCoordinatorsThatAreAllRestoredOrWipedElectNoLeader` fail without it, and `TestFalseEpochsOfTwoServersPreventNoElection` bounds the trust. A bare majority that restarts now waits for the first renewal of a server, and 3 lying servers can keep it waiting until the other coordinators return.

A tester (a model) then showed a way around the vote: a leader that was paused before the backup resumed in its old term, and committed with the restored disk. After that fork the witness rule blocked every election. A leader that has not ticked for two election timeouts now steps down before it sends anything, so it needs a vote (`TestPausedLeaderDoesNotResumeBesideARestoredDisk`; the script `paused_leader_bypasses_witnesses.py` passes). Refusing a leader's appends on the servers' word was rejected: while a leader works, honest servers do not call a restarted follower, so a few liars could keep it out. Two more gaps were closed with it. A coordinator that no server reaches uses the epoch that the others have heard (`TestRestartedCoordinatorThatNoServerReachesUsesAnothersWitnesses`). After a restart of all coordinators, they wait up to three renewal intervals for the first server (`TestRestoredCoordinatorsWaitForTheFirstServer`). By reading, a fork that nobody could witness can still end without a leader once the coordinator with the lost entries returns.

**`WATERMARK`** is now synced before an update returns, and concurrent updates share the sync. `TestLogThatIsLostWithThePowerIsNoticed` fails without it. `TestUnsyncedWriteIsNeitherReadNorConfirmed` expected 2 syncs in all for 5 writes, and now 2 of the log, which a tester (a model) judged as strict. On a shared machine, `BenchmarkIngest` (50 sequential writes of 400 records) took 433 to 491 ms before and 464 to 711 ms after, in three alternating runs.

**Tests for servers.** `TestRestoredServersWaitForTheIntactHolders`, `TestBackupOfAStoppedServerIsRefusedAfterItsFirstAcknowledgement`, `TestWaiverEndsTheWaitForAReplicaThatNeverReturns`. The tester's `backup_during_coordinator_outage.py` passes. `known_bugs.py 13` still shows the bug, since it restores every holder.

**What cannot be fixed.** A restore of files is now [detected by a marker](restore-detection.md), so this holds only for snapshots of a block device. If every copy of a write is rolled back, every disk equals that of a run without the write, and nothing remains to compare with.

- All holders restored: `TestRecordWhoseHoldersAreAllRestoredIsNotReportedMissing`. Only blocking absence for H after every power loss of a replica set would turn this into `UNAVAILABLE`, and the record would still be lost.
- Restored stores that are full cannot take the write back. Once its intact holders are removed too, it looks like any write that the quota refused. Waiting for them would block absence for H after every later loss in a network at its quota.
- A log entry of which no reachable coordinator or server has heard: `TestRestoredCoordinatorLosesNoCommandWhileAllServersAreDown`.
- A catalog that is restored over `record_lifetime` after a withdrawal provides its id again, since holders have then dropped the [signed withdrawal](signed-withdrawals.md). An earlier restore adopts it.

**What a second tester, a model, found in the fix.**

| Fault | Fix | Test | Its script |
|---|---|---|---|
| A second crash moved the awaited epoch, for which joiners could vouch. | F+1 servers must cover every epoch since the first withheld one. | `TestSecondCrashOfRestoredServersEndsNoWait` | passes |
| A leader that crashed within an epoch forgot the raised counter, so a backup of a stopped server passed. | The leader commits the jump before it grants. | `TestBackupOfAStoppedServerIsRefusedAfterItsFirstAcknowledgement` | Its set-up needs a write to be acknowledged in that window, and now fails. |
| A clean stop under the earlier release counted as a crash, so an upgrade without one server blocked absence. | That state is trusted once, as that release did. | `TestStateOfAnEarlierReleaseCountsAsACleanStop` | passes |

**Two more gaps** followed from reading. Each simulator test fails without its fix.

| Gap | Fix | Tests |
|---|---|---|
| A restored store that is full passed its verification without the refused records. | It still passes, so that a network at its quota restarts, but with the [dependencies](bug-60-joins-of-small-keyspace.md) of a full joiner. | `TestRestoredFullServersVouchForNoRefusedRecord`, `TestJoinersInheritTheDependenciesOfFullSources`, `TestModelHasNoAbsenceQuorumAmongFullServers` |
| The first jump of a new disk is not committed, so a backup from before its first grant passed if the leader crashed. | A saved state without a view starts as a new incarnation. It covers nothing, so that costs no copy. | `TestBackupFromBeforeTheFirstGrantIsANewIncarnation` |

**Cost.** See [verification](verification.md).

**Test of what remains.** `TestCatalogThatIsRestoredAfterALifetimeProvidesNoWithdrawnID` is expected to fail. It restores a copy of a catalog after the holders have dropped the expired withdrawal.
