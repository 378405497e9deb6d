# Bug 364: a damaged store's files filled the disk

State: fixed

**Found by** a model that tested real processes.

**How it showed.** With two thirds of a store's size free, one truncated table made the server start with an empty store beside `v2.damaged`. The new copy filled the disk, and the server never rejoined.

**Cause.** The whole directory was set aside, and nothing deleted it.

**Fix.** The start moves the readable records, leases and filter entries to the new store. It deletes each table of entries once the new store has it, and keeps only files with damage. Entries never change and leases are merged, so the order does not matter and an interrupted salvage simply runs again. The store has no state, so its server is a new incarnation, as after a restored backup.

| Option | Why not |
|---|---|
| Delete `vN.damaged` when space is short | It may have the only copy of a record. |
| Delete it once the server has caught up | The disk fills before that. |
| Cut the bad range out in place | Pebble does not open with a truncated table, and the counters would be wrong. |

**Tests.** `TestSalvageMovesRecordsInsteadOfDoublingThem` and `TestInterruptedSalvageLosesNoRecordWithdrawalOrDeadline` fail without the fix. The second fails each write of a salvage in turn, and then loses power.

**Cost.** The start after damage rewrites the store and has all its leases in memory. The server is silent meanwhile: a tester measured 3.8 to 4.0 s for 500,000 entries, against 0.3 s for an intact store, with no CPU time stolen. It worked with 20% of that size free, and not with 10%, which was 7 MB. A bad block among the leases loses all entries of those leases. A table whose index or footer is corrupt is kept, but not read.
