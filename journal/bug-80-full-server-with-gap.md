# Bug 80: a full server with a gap never freed space

State: partly fixed

**Found by** a tester (a model) of the replicas.

**How it showed.** Servers at `max_entries` that had restarted stayed full and unready after 40 more had joined.

**Cause.** A handoff needed a finished catch-up, which needed the space. It also waited for all 20 successors, some of which were full servers that waited for this one.

**Fix.** A server that has a gap and whose store refuses writes hands off anyway. It compares its former keys with all their replicas, and deletes once F+4 have caught up and have the records, as a graceful stop would.

**Tests.** `TestFullServersWithGapsHandOffTheirFormerKeys` fails without the fix. `full_server_never_hands_off.py` and its control pass.

**Cost.** The successors that have not caught up lose a source.

**Limits.** Deleting entries frees no lease, so a server at `max_lease_bytes` recovers only as leases expire.

**Test of what remains.** `TestDeletionOfAllEntriesFreesTheLeaseQuota` is expected to fail.
