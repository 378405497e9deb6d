# Bug 402: some restored copies pass as the original store

State: open

**Found by** a model's review of the journal and the documents.

**How it shows.** A record store or Raft log is restored from a backup without a marker, over the files of a crashed process, or on FUSE, 9p, SMB or FAT. The start takes it for the original, so it has the effects of a [snapshot](bug-13-restored-disks.md): if all holders of a record are restored that way, the record is `NOT_FOUND` instead of `UNAVAILABLE`.

**Cause.** A copy is recognized by the inode of its marker file (`store/disk/marker.go`). Earlier releases wrote none, and those file systems have no stable inodes.

**Test.** `TestOutdatedCopyWithoutAMarkerCountsAsRestored` is expected to fail. Hard links were listed here too, but `TestOutdatedHardLinksOfARecordStoreCountAsRestored` passes: they share `WATERMARK` with the original, so the start notices the missing updates. The other cases have no test.
