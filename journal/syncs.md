# Fewer syncs

**Problem.** `scale.json` answered 34% of its lookups on a disk and 99.96% on tmpfs ([the profile](scale-collapse.md)). A small write cost a server four syncs: the intent and the claim, each with its log and its watermark. Each renewal of a membership lease cost two more, and so did each save of `peer.state`.

## A lazy watermark in record stores

The [watermark](lost-writes.md) tells a damaged end of the log from a torn write. It is still written after each sync of the log and before the write returns, but a record store syncs it only at opening and closing.

| Damage to the log follows | Before | Now |
|---|---|---|
| a clean stop, or a killed process | detected | detected: the watermark is synced, or in the page cache |
| a loss of power, in a log that has a successor | detected | detected: the gap leaves two update rows |
| a loss of power, in the last log, before the kernel's last write-back of the watermark | detected | detected |
| a loss of power, after that write-back | detected | The store opens as of an earlier update. |

**Why the last row is safe.** The log is replayed in order, and the server's state is a row in it. So the result is exactly a snapshot of the block device, which the protocol must already survive:

1. If the lost end has a counter that the server has reported, the coordinators refuse the disk, and it becomes a new incarnation, as before. So at most the writes since the last renewal go unnoticed.
2. Otherwise the state says that the server did not stop cleanly, since a process acknowledges nothing before the coordinators have accepted a counter that it saved with that flag. The server then [verifies](verification.md) its store and withholds its filter's coverage. It does so after every loss of power, damaged or not.

What remains is the documented limit of snapshots: a write is lost unnoticed if every one of its holders loses it. That now also takes a loss of power on all of them, and on each a separate fault in the last seconds of its log. A common fault, such as disks that ignore flushes, could lose a synced watermark too.

A catalog has no replica and a Raft log no verification, so both keep the second sync.

One flush for both files was rejected. After a loss of power the watermark could be ahead of the log, so it would have to lag by one commit, and would still cost its write.

## A renewal does not wait for a busy disk

A renewal saves the disk's counter and then reports it. If the save takes over a twentieth of `renew_interval`, a server whose counter the coordinators have accepted now reports its last durable counter again. A retried renewal always did. The counter's jump after a start, and the first save after a failed one, are still awaited. A disk that finishes no write for a whole lease stops the renewals, so a stalled server is removed after two leases instead of one.

## `peer.state`

Each peer saved it after every refresh of its table and every policy, with a new file, two syncs and a rename that frees a block. Nothing waits for that save, and a peer with an earlier policy and earlier contacts is one that stopped earlier. Only a new revision is synced now, since it says whom the peer trusts. Everything else overwrites `peer.state.recent` in place, without a sync. It has a checksum of its own and one of the state that it supersedes, so a torn one, or one that an earlier release has left behind, is ignored.
