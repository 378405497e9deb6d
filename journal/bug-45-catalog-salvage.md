# Bug 45: deleting `WATERMARK` kept nothing of a catalog with one bad block

State: partly fixed

**Found by** testers (models) of the providers and of the operator's tools.

**How it showed.** After one flipped bit in a table, the documented remedy gave a provider that could neither list nor renew any id, or did not start.

**Cause.** The remedy only skipped a check. Pebble still met the block, and the store then failed every call.

**Fix.** A catalog without `WATERMARK` has every block of its tables and every chunk of its logs checked. After damage, the newest readable version of each row goes into a temporary database, without the manifest, and a new catalog is built from that. An id has two rows: either restores it, and the deletion of either shows a withdrawal. Renames make a crash leave the old catalog or the new one.

A tester (a model) broke my first version twice, because Pebble takes damage at the end of a manifest or in the last log for a torn write. It then deleted an intact table, or dropped the rest of the log. So a table that the manifest lacks counts as damage, and the salvage parses logs itself. It parses batches too, since Pebble's reader panicked on one that was cut.

**Tests.** `TestCatalogWithoutWatermarkKeepsEveryItemAroundACorruptBlock`, `TestCatalogWithoutWatermarkSurvivesTheLossOfItsManifest`, `TestCatalogWithoutWatermarkKeepsItsItemsIfAFileWithoutRowsIsDamaged` and `TestCatalogWithoutWatermarkKeepsTheBatchesAroundDamageInItsLog` fail without the fix. `corrupt_catalog_table.py` and `watermark_remedy_keeps_nothing.py` pass, the latter with all 10,000 ids at each of three offsets, and so do their controls. `remedy_deletes_intact_table.py` and `remedy_fails_on_damaged_log.py` pass; `TestBatchThatIsCutAnywhereGivesItsCompleteMutations` covers the cut batch.

**Cost.** The first start without a watermark reads the whole catalog. A salvage needs space for two more copies, and an old provider converts its ids again.

**Limits.** A table whose index, properties or footer is corrupt is lost whole, and a log loses the damaged batch. Their withdrawals are lost with them. A kill just after the salvage loses its warning, but `catalog.damaged` remains.

**Test of what remains.** `TestCatalogWithoutWatermarkKeepsTheItemsOfATableWithACorruptFooter` is expected to fail.
