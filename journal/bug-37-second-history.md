# Bug 37: a wiped minority of the coordinators founded a second history

State: fixed

**Found by** a tester (a model) of the coordinators.

**How it showed.** A network grew from 3 to 7 coordinators. The first 3 lost `raft` and restarted with the first network file. They founded a second history, whose peers got `NOT_FOUND` for every stored id.

**Cause.** Founding needed only the coordinators of the file to be empty. The revisions, which say that there are more, lived only in `raft`, and calls of the other four were refused for their unknown keys.

**Fix.** Any of four facts now prevents the founding:

- `revisions.state`, beside `raft`, has the latest revisions. If it is damaged, it still counts as evidence of a history.
- Calls between coordinators carry revisions, which verify without a known caller. The first coordinator waits half an election timeout before it founds, and a leader or candidate calls five times in that span.
- Servers name their latest epoch in renewals (bug 13).
- A coordinator lacks `founding.allowed`. `init` creates that file only with a key that it generates, and the first revision removes it. So a key from a backup founds nothing, even if nobody reaches its coordinator, and the documented creation steps are unchanged.

A copy of a whole directory from before its first start has the file. The manual has operators back up only the key.

**Tests.** `TestWipedMinorityBeyondAPartitionFoundsNoHistory`, `TestWipedMinorityWithTheFirstFileFoundsNoHistory` (whole disks, and Raft logs beyond a partition) and `TestCoordinatorsThatAreAllRestoredOrWipedElectNoLeader` fail without the fix. `TestOnlyCoordinatorCorrectsItsAddressAndFoundsOneHistory` wipes and restores a real process. The tester's script `wiped_minority_founds_second_history.py` passes. Each control passes too.

**Cost.** A new network starts half a `renew_interval` later. Deleting `raft` on all coordinators no longer restarts a network under its old id. A new network whose coordinators have imported or reused keys, or directories from an earlier `init`, needs `founding.allowed` created by hand.
