# Bug 363: the expiry of records filled a disk

State: fixed

**Found by** a model that tested real processes.

**How it showed.** 400,000 records expired on a disk with a sixth free. The disk filled, and the store could not reopen.

**Cause.** A tombstone takes about half the space of its entry, and frees nothing before a merge. The pass held a snapshot throughout, and the merge waited for space.

**Fix.** While a disk has no room for the largest merge, an update deletes adjacent entries as one range. A pass stops before it takes the space of a merge, and starts that merge. If no merge fits anyway, it leaves an eighth of the store's size for other writes. The estimate of a merge's output now uses the counter of entries, since a range counts as one deletion.

Pausing alone keeps the server ready, but never frees the space. Ranges alone do nothing where half of the entries expire. Ranges on every disk would slow reads for no gain.

**Tests.** `TestMassExpiryFreesANearlyFullDisk` and `TestExpiryThatNoMergeCanFollowLeavesSpaceForWrites` fail without the fix. The first passed without it at first, because its set-up counted tables that a merge was about to delete.

**Cost.** One `statfs` for each update that deletes 64 entries, and on a nearly full disk one seek an entry. A tester found that the merge needs about twice the live data free. With less, the space stays allocated, and new announces can still fill the disk. Expired entries that are waiting for space still count against `max_entries`, and the log says so at each repair.
