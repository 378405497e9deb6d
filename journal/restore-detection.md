# Detecting a restored directory

**Problem.** [Bug 13](bug-13-restored-disks.md) and [bug 211](bug-211-restored-leavers-take-writes.md) were left open because a restored disk equals a crashed one. That holds for the bytes, but not for what the kernel assigns to a file.

**Decision.** Each database has a marker whose name has its own inode number, birth time and generation, and the number of the last durable update. [storage.md](../docs/storage.md#copies-and-backups) has the reactions and the limits.

| Option | Result |
|---|---|
| Change time of a file | Rejected on paper. A `chown` at each mount, as Kubernetes applies it, would make every restart a restore. |
| Identity saved in the database | Rejected on paper. The file and the row cannot change atomically, so a crash between them needs two valid identities. |
| Inode number alone | ext4 reuses a freed inode at once, so replacements alternate between few numbers. |
| A marker that is written once | Misses `cp` over the old files and `rsync --inplace`, which keep inodes. |
| Replace it after every update | A catalog update took 2.3 ms instead of 0.8 to 0.9 ms (medians of 300, three alternating runs on a shared ext4 disk). The replacement alone takes 0.4 ms. |
| Replace it at open, at close, at a server's state saves, and after other updates if it is 100 ms old | Chosen first, and the cause of [bug 303](bug-303-saturated-waves-got-worse.md): each replacement allocates one block and frees another. |
| Rename one empty file, whose name has the content | A live backup can miss the file between its listing and its copy, and a missing marker is trusted. |
| The same inside a directory of its own | Chosen. An empty directory counts as a copy. |

A rename is not synced. A crash leaves an earlier name, which still describes its file. A missing directory must be trusted anyway, since earlier releases wrote none. The reaction to a restore is durable before the marker is replaced.

The first version ignored every error of a replacement. `TestWriteErrorAtAnyOperationIsReturnedAndLosesNothing` rejected that, rightly: a marker that silently stays in place detects less. Only a lack of space is ignored now.

A model that read the renaming version found that a marker deleted under a running process failed every later save. It is now created again.

**The override is a command, not a flag of `serve`,** because a flag stays in a unit file and would accept the next real restore.

**A coordinator keeps its copied log** in `raft.restored`. An operator who moves all coordinators and forgets the override would otherwise lose the network. `accept-copy` puts the log back unless a leader has sent a newer one.

**The lab** copies a directory to model a crash. It hard-links the markers, so its crashes and snapshots stay undetectable, and a false alarm there would show. In the simulator, `Disk.Clone` is a snapshot and `Disk.CopyFiles` a detected copy.

**Tests.** `TestOnlyCopiesCountAsRestored` has 10 ways to copy and 7 events that are no copy, for each kind of database. The reactions are in `TestServersThatAreAllRestoredFromFilesProveNoAbsenceUntilAWaiver`, `TestCoordinatorThatIsRestoredFromFilesDoesNotVote`, `TestCoordinatorsThatAreAllMovedResumeOnceTheirCopiesAreAccepted`, and on real processes `TestServersThatAreAllRestoredFromBackupsProveNoAbsence` and `TestNetworkThatIsMovedWholeResumesAfterAcceptCopy`. A separate run on a devnet detected `rsync -a` with and without `--inplace` and `--delete`, and `cp -a` over the old files, and reported nothing after `chgrp -R`. All ran on ext4; the code for macOS has only been compiled.
