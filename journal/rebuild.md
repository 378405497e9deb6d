# Rebuilding the coordinators

**Problem.** The loss of most coordinators' disks ([bug 17](bug-17-dead-ends.md)), a disk loss during a replacement ([bug 255](bug-255-disk-loss-during-a-replacement.md)) and a mistyped address of one of two ([bug 129](bug-129-address-change-without-quorum.md)) each needed a new network id. That replaces every peer's file and voids every record, since claims sign the id.

The lost majority may have signed views and policies that no survivor has seen. So a rebuild cannot continue the old history. It has to start a new one, keep the two apart, and assume nothing about the end of the old one.

## Decision

`network rebuild` makes one revision, signed by an operator and the survivor. Its **rebuild epoch** is the time in microseconds, a thousand times beyond any epoch that counts milliseconds.

| Hazard | Rule |
|---|---|
| Two views or policies with one number | Epochs and the sequences of revisions, policies and commands restart at the rebuild epoch. It is also hashed into the signatures of views, policies and timestamps. |
| Records confirmed under views that the survivor missed | Every server rejoins as a new incarnation. The epochs before the rebuild have an empty view, which only the horizon or a waiver covers. |
| A stale policy resumes v1 writes, or a stale lifetime shortens the horizon | The survivor first takes the latest certified policy and revision from the servers. The phase is held. |
| The old group still works | The command is refused while a majority of coordinators is ready, or 3 servers hold a lease. |
| The old group works beyond a split | It is refused while a third of the listed servers are silent, since that is what the old leader needs to remove the others. A flag overrides this. |
| Lost coordinators return | Servers ignore their grants. They get the revision from any coordinator of the new group, for which a leader now polls those that do not answer it. Then they discard their logs, or stop if their keys were replaced. |
| The survivor crashes meanwhile | One synced write replaces its log, before anybody hears of the revision. |
| Two rebuilds at once | The later time wins wherever the two meet. |
| A refused signature is replayed | Only the latest plan of the running process is accepted, once. |

The survivor starts a Raft group of one, and adds the others as wiped disks. Certificates still need a majority of the listed keys, so no server gets a view before a majority runs. The new leader then has that majority sign a successor revision, which convinces peers whose files lack the operator, as long as most keys were kept.

## Options

All were judged on paper.

| Option | Verdict |
|---|---|
| Continue the survivor's log if no server knows a later epoch | Absence would return at once. But the old majority may have listed servers that only the far side of a split knows, and confirmed records there. The survivor and all servers that it lists are in the same state either way. |
| Rebuild the roster from the servers' certified views | Same counterexample, and much more code. |
| Start with an empty roster | Simpler. But the first 8 servers to rejoin would confirm writes ([bug 10](bug-10-quorum-in-a-split.md)), and suspects and revocations would be forgotten. |
| The operator's signature alone | A key that was revoked at the coordinators is still in peers' files, and could take those peers over. |
| Demand a majority of the keys, from backups | Needs no new rule in peers, but fails exactly when a site and its keys are gone. |

No proof depends on the survivor's disk, so a coordinator with only its key can be the survivor. That also covers a single coordinator with a damaged log.

## Cost

Absent content is `UNAVAILABLE` for H after the rebuild, or until `membership waive`. Stored records are found throughout, and announces are confirmed one lease after the servers have rejoined. Epochs then take 8 bytes on the wire instead of about 5.

## What remains

- If the lost coordinators run beyond a split with servers that never hear of the rebuild, both sides work until the split heals. Neither side can tell that from the loss of the other, so no rule that ever continues prevents it. The refusal above confines it to splits with under a third of the servers, where the old leader removes nobody unless new servers join it, or to the use of the flag.
- A revision or policy that no answering server knows is lost, and so are revocations that the survivor missed.
- If all coordinators' keys are lost, nobody can sign. The manual asks for their backup.

## Tests

`test/sim/coordinator/rebuild_test.go` has each row above. `TestCoordinatorsAreRebuiltFromAStaleSurvivor` runs real processes through bad input, a repeat, a crash of the survivor and the return of a lost disk.

A model that had not written the command made 27 random runs on real processes, and tried 14 bad inputs. It found no wrong answer and no second leader, but two misleading refusals of a repeated command: with a replacement that was already in force, and from an empty survivor before any server had rejoined. Both are fixed (`TestRebuildFromAnEmptySurvivorCanBeRepeatedWithTheSameArguments`).
