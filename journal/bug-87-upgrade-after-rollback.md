# Bug 87: after a rollback, the next upgraded server was unready for H

State: fixed

**Found by** a tester (a model) of the migration.

**How it showed.** Downgrades left 5 servers in v2. The next upgraded one never caught up there.

**Cause.** A copy needs F+1 sources, and coordinators allow a downgrade below that while v1 has every record.

**Fix.** While v1 is complete and v2 is not, grants of v2 carry a waiver of the epochs before its members and suspects last fell below F+3. That gives up nothing: v2 proves no absence alone until it has had F+3 members for a whole horizon (bug 49), by when those writes have expired. Refusing the downgrade would have forbidden a full rollback. My first threshold was F+1; a tester (a model) showed that a crashed server among exactly F+1 then stays unready.

**Tests.** `TestServerUpgradedAfterARollbackBecomesReady` fails without the fix, after a partial and a full rollback, and `TestServerThatCrashedDuringARollbackBecomesReady` with the first threshold. `rollback_to_six_stays_unready.py` passes. `upgrade_after_rollback_stays_unready.py` and its control passed with the first threshold.

**Cost.** The leader reads the history of all v2 servers once for each view of a keyspace that is one region.
