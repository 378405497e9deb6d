# Bug 443: the backup of a provider that was never restored counted as old

State: fixed

**Found by** a model that tested the fixes of [bug 386](bug-386-restored-old-provider-misses-v2-withdrawals.md) and [bug 428](bug-428-backup-of-a-restored-catalog-counts-as-young.md) on real processes. No release has it.

**How it showed.** After a step back and `resume-v1-writes`, v2 had 6 servers. An old provider restarted and was backed up. Seconds later, `provide restore` of that backup needed the network, and exited 4 without it.

**Cause.** A backup counted as old while the pass over a retained keyspace ran. Every start during the fill of v1 makes that pass, and it is repeated for `record_lifetime` if v2 confirms no write.

**Fix.** Only a catalog that is known to be restored marks its backups, until it has been renewed. After that renewal v1 has a record of every id, so the lookups of a restore would omit none.

**Test.** `TestRestartDuringTheFillOfV1DoesNotCountAsARestore` fails without the fix.

**Cost.** An undetected restore marks no backup during that pass either, as bug 428 states.
