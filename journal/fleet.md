# Faults on real nodes that share a process

## Problem

Thousands of peers need many per process, so a signal cannot crash or pause one of them. Only the last section below was measured; the rest is reasoned.

## Decisions

- **A crash copies the directory.** Failing every write after the crash would exercise error paths that a real crash never reaches, and plain Pebble exits on a failed sync. Pebble's crashable file system keeps everything in memory. `crashfs` stays on the real disk, tracks the synced size of each file, and copies under one lock. Snapshots and power loss are the same copy. Closed tables are hard-linked.
- **The receiver shapes links, from a 4-byte sender number.** Shaping at the sender needs the table of all addresses in every process, which is quadratic with one process per peer. The receiver also knows what it has solicited, as a NAT does. The cost is that product binaries cannot join a fleet.
- **Addresses are computed, not ephemeral.** A stopped node must get its address back, and another process could take an ephemeral port meanwhile.

## Can the test of faulty replicas fail?

Five checks were removed from the reader, one at a time: the claim signature, the lease signature, the expiry, the policy certificate and the view certificate. `test/faulty` failed each time, in the matching behavior.

A first version planted a record in v2 alone during serve-both, to isolate the v2 search, and saw `NOT_FOUND`. The test was wrong: v1 is complete there, so that record is not stored. It now announces in new-only and steps back, which also covers the bridges.

## Faults (from docs/fleet.md at `be4638e`)

| Fault | Mechanism | Limit |
|---|---|---|
| Delay, loss, partition, NAT | Each packet starts with its sender's 4-byte node number, and the receiver applies the link model. | Only lab nodes can join a fleet. The 4 bytes are not counted. |
| Crash | The socket closes and the directory is copied at one instant. The copy replaces the directory after the node has shut down. | No signal is sent. `test/e2e` uses `SIGKILL`. |
| Power loss | As a crash, but each file is cut to its synced size, and a file whose directory was not synced is omitted. | Renames and removals are durable at once. No write is torn. |
| Snapshot | The same copy as for a crash, kept for a later start. | |
| Pause | The event loop and the socket block. The kernel queues packets. | Disk writes in progress complete. |
| Clock offset and drift | A wrapper of the host. | Transport timeouts use the true clock. |
| Full disk | Every write of a peer's stores fails with `ENOSPC`. | The error arises above Pebble, so no store is reopened. Coordinators are unaffected. |
