# Losses that need an operator

The [key filter](key-filter-model.md) ends the wait after most losses. Two cases seemed to need only another rule, and neither can have one without giving up a guarantee. Both arguments build two runs in which every reachable process has the same state, and which the guarantee requires to end differently.

## A power loss from which one server does not return

All processes lose power, and 1 of 60 servers stays off. Its fellow replicas, about 25 servers, wait for it, so a third of the keys prove no absence.

The guarantee, from [bug 13](bug-13-restored-disks.md): while one holder is intact, a restored server gets a write back before it proves absence.

| | Run A | Run B |
|---|---|---|
| Time T | Everything loses power. | All block devices but that of server X are snapshotted. |
| Then | | A record is `STORED`. X is cut off, and the others are rolled back. |
| Afterwards | All but X start. | All but X start. |

The started processes have the same bytes, inodes and clocks, and hear nothing of X. A wants `NOT_FOUND`, and B forbids it. The filter does not help, since the snapshots lack the fingerprint too. `TestRestartedServersProveAbsenceWithoutAReplicaThatNobodyHasPulled` is A and `TestRestoredServersWaitForTheIntactHolders` is B.

| Attempt | Why it fails |
|---|---|
| Trust a disk whose [marker](restore-detection.md) is intact | A snapshot keeps the marker. Only restores of files are detected. |
| Trust a disk that had a lease at its last write, with the accepted counter | That narrows B to snapshots within one renewal of the last grant that the coordinators remember. A consistent snapshot of all volumes, the coordinators' too, is always such a one. |
| Have a coordinator witness each write | It is rolled back in B, and announces would need the coordinators ([bug 148](bug-148-writes-refused-in-an-outage.md)). |
| Trust a start with the same boot id and mount id | That would pass a test that only kills processes, and no real power loss. `zfs rollback` keeps both ids. |

## Replacements in a small network

3 of 12 servers are lost and replaced, twice. With 12 members and 6 suspects, the write quorum is 13, so nothing is confirmed.

The guarantee, from [bug 10](bug-10-quorum-in-a-split.md): `STORED` means that all but F of up to 20 servers have the record, also in a split.

In run B the 6 are only cut off, and the same 6 newcomers join. The network then has 18 running servers, so `STORED` needs 13 of them, and the provider reaches 12. The coordinators' side has the same state as in run A.

| Attempt | Quorum in B, where 13 is promised |
|---|---|
| Do not count a suspect that a joiner has replaced | 7 |
| Count at most the largest membership of the horizon | 7 |
| Demand all members when suspects exceed F | 12, and one slow server stops all writes |
| Take a newcomer at a suspect's address as proof of its death | 7: addresses are reused behind a split too |

The price is bounded: records are still written and found, and it ends with one more server, or with one declaration. It cannot occur from 15 members on.

## What was built instead

If an operator must decide, the decision should be easy to see and no larger than the loss.

- **The share of keys.** The leader surveys 64 keys of each keyspace at most every two leases, and exports the failing shares as `wayfern_affected_keys_ratio`.
- **One command.** The leader knows the suspects, but only servers know for whom their coverage waits. They report that once a lease, and only while they wait. The status then names `declare-crashed` if that suffices, and `waive` otherwise. A waiver of servers includes their declaration, so the loss of 15 replicas needs one command instead of two.
- **Selected servers.** Both commands took only a key prefix. Waiving one dead server's keys also gave up every other absent holder there (`TestWaiverOfOneServerEndsOnlyTheWaitForThatServer`).

The two commands stay apart because `declare-crashed` never gives up a `STORED` record ([bug 16](bug-16-mass-loss-blocks-absence.md)).

Waivers of servers are not in grants, as those of prefixes are: a lost rack would add them to every grant of its regions for 49 h. They are the reply to the report. A server that rejoins is no longer waived.

A faulty member can make the status name a removed server that nothing waits for. It cannot waive one.
