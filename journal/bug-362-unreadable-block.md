# Bug 362: one unreadable block kept a server out for good

State: fixed

**Found by** a model that tested real processes on a loop device, and by a model's review of the index build.

**How it showed.** A table with a bad sector failed every start with `EIO`. A large store started, and then failed all reads. One passing `EIO` during the build of the index did the same until a restart.

**Cause.** Only wrong bytes counted as damage. The background build retried only after a lack of resources, and nothing acted on its failure.

**Fix.** A file that fails three reads while its directory can be synced has a bad block, which is damage: for record stores, coordinators and catalogs. A salvage reads such a block as zeros. The build retries any other `EIO`. `serve` restarts its peer once a store reports damage, which also covers a corrupt table that a read finds later. With a socket of systemd it exits instead, and systemd restarts it.

Treating every `EIO` as damage was rejected: a disk that is away for a moment would make a catalog refuse to start.

**Tests.** `TestStoreWithABadBlockKeepsItsOtherRecords`, `TestCatalogWithABadBlockCanBeSalvaged` and `TestLargeStoreServesReadsDuringItsBuildAndSurvivesATransientError` fail without the fix. `TestRunningServerRepairsItsDamagedStore` runs the restart on real processes.

**Cost.** A failed read costs two more reads of its file. The restart interrupts the server's other keyspace. A program that embeds a server must still close and start it.
