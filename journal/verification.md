# Withholding coverage until a store is verified

## Problem

Bugs 13, 46, 58, 59, 60 and 81 had one shape: a server's coverage claimed an epoch although another listed server held a record of it that this one lacked. The only guard was a suspension after a removal below 20 members. It lived in memory, ended at 20 members, and did not stop the server from being a source.

## Options

| Option | Verdict |
|---|---|
| Drop the coverage at each start | After a power loss of all servers nobody has F+1 sources, so absence is blocked for H. |
| Pull from all but one replica | Two restored servers can both skip the third holder. |
| Pull after every start | A graceful rolling restart would wait for copies. A clean stop is safe to trust, once no write is acknowledged before a higher counter is accepted. |
| **Withhold the doubtful epochs from readers and copiers, durably, until enough is pulled** | Chosen. A pull needs no coverage from its source, so servers that restart together cannot deadlock. |

[Protocol](../docs/protocol.md#verification) has the rule. The membership state gained a format version, so a directory that this release has run does not open in the earlier one.

## What the model found

`TestModelHasNoAbsenceQuorumAfterRestoresAndShrinks` runs the real `PullEvidence` and `Evidence` over every history of 4 listings, removals, wipes, copies and verifications, after any subset of the holders is restored. `TestModelHasNoAbsenceQuorumAmongFullServers` adds quotas. Neither has waivers or regions.

| Rule as first written | Counterexample |
|---|---|
| A copied source that lacks an epoch has handed it off. | Two restored holders counted as copied. A withholding source now says so, and counts as uncopied. |
| All listed sources close a gap. | Bug 15a. |
| A reader that hears from all replicas may count a withholding one. | A displaced holder's successor was wiped, so no gap named that holder. After a later removal the server now decides alone. |

## What the old tests found

- `TestUpgradedServersAreListedAtOnceAndAbsenceNeedsNoCopy` restarts 24 servers by a crash while no copy ends. That is why a reader may do the verification for its one key.
- `TestFaultySetsInRepliesCostBoundedMemory` stops servers beside a faulty one. A handoff needs only the confirmed writes, so a shrink withholds nothing from it.

## Cost

A start after a crash makes one session with each fellow replica, and the server is unready until then. Its duration on full stores was not measured. While 3 replicas of a key withhold, one silent replica makes absent content `UNAVAILABLE`. If fewer than F+1 replicas stay up through a crash and one never returns, that lasts for H or until a waiver. With 8 servers, 3 crashes suffice. The servers' status names that remedy, but a lookup's reason does not.
