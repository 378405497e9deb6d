# Changing a running network

## The problem

The coordinators and the parameters were in a file on every peer, and nothing compared the files.

- Rolling `record_lifetime` from 48 h to 24 h and replacing 10 servers lost all 200 stored records. The new servers refused the old expiries as too late, so no copy ever ended. A shorter horizon would also have let them prove absence without the copy.
- Replacing a coordinator needed a new file on every peer while that coordinator stayed stopped. A client that was missed kept finding old records (45 of 45), which hid that it could verify nothing that the new key signed.

## Options

They were compared on paper; only the last was built.

| Option | Verdict |
|---|---|
| A hash of the safety parameters in every message | Finds a disagreement, but turns each rolling edit into a split, and nothing remembers the old horizon. |
| Parameters in the policy | The policy's sequence belongs to the governor, which the old software lacks, and it cannot carry its own signers. |
| A succession statement in each certificate | At least 230 bytes in every view, for ever. |
| Accept certificates of any past committee | No view needs a new certificate, but retired keys add up to a majority after a few replacements. |
| A chain of signed revisions that override the file | Chosen. It costs 2 bytes in each message. A disagreement is repaired instead of only reported, and a hand edit is the same case as a missed change. |

## What the design needed

Each row was removed alone, and the named test then failed.

| Mechanism | Without it | Test |
|---|---|---|
| The first leader signs its file | the 200 records are lost | `TestEditedLifetimeInEveryFileStrandsNoRecord` |
| Servers accept expiries up to a retained time | no copy of old records ends | `TestShorterLifetimeStrandsNoRecord` |
| The roster keeps the old horizon | the epochs of live records need no coverage | the same |
| The leader keeps the old lease bound | a server is removed while it holds a lease | `TestShorterLeaseOutlastsTheLeasesAlreadyGranted` |
| The horizon never falls | after a longer lifetime, grants name pruned epochs | `TestLongerLifetimeKeepsTheHorizonWithinTheHistory` |
| Providers lower their schedules' expiries | new, short records lapse behind old, long ones | `TestRunningProviderRenewsUnderAMuchShorterLifetime` |
| A replaced key starts a new view in every region | new peers cannot verify the views that servers hold | `TestPeersFollowTheReplacementOfEveryCoordinator` |
| Servers fetch a new certificate of the policy | likewise for the policy | the same |
| An unready coordinator polls the others | it refuses a leader that it has never heard of | `TestCoordinatorThatMissedAReplacementFollowsTheNewLeader` |

Two of these passed the first tests without their mechanism. Sources cover pruned epochs anyway, so no simulated lookup noticed a falling horizon. And new records outlived a stalled schedule, because a lease from before the change also covers the next 65,536 serials; the test has to restart the provider first.

- **Two entries per revision.** Coordinators sign only what they have applied, and a certificate cannot be made again once its signers are replaced. So one entry proposes, and the next commits the certificate. A proposal lapses, because its retained expiry is a wall-clock time.
- **A retained time, not a retained lifetime.** With the latter, a stale provider could store a long record just before the retention ends.
- **A new address needs the old expiry.** Found in a development network: after a fall from 48 h to 2 minutes, a provider moved, was told `STORED`, and readers got its old address, because holders serve the lease that expires last. Preferring the highest sequence there would shorten confirmed records. The provider instead saves its highest expiry, and renews with it after a change of address.
- **The replaced key does not sign.** The certificate then holds under both committees, so a peer can verify the revision that its file was written from. That is why a key needs 3 coordinators to be replaced.
- **`revision` in the file** was first thought needless. But a saved revision would then override a newer file whose coordinators have only moved.
- **Only replacements stay in the chain**, linked by hash. A peer that starts from a late file keeps the earlier links, which it cannot verify by signature, for peers with older files.
- **Pacing timers stay local** until an operator sets them, and `operators` stays in the coordinators' files, so that a lost operator key is not the end of the network.
- **`fault_count` is refused.** Records written under one F need F+1 sources for a whole horizon, in both directions. That would need two values in every quorum rule.

## The number of coordinators

The first design fixed it, because the Raft layer compared the length of every header's counters with its file. Operators expect to grow from 3 to 5, and most of the mechanism existed: a wiped disk already joins as a learner.

| Option | Verdict |
|---|---|
| Joint consensus, with the revision as the configuration entry | Raft would wait for machines that start only after the revision, since they need its file. |
| Start the new ones first, as unlisted learners | Closes the window below, but every coordinator would need a state in which it has no index. |
| The revision first; Raft follows one member at a time | Chosen. Raft's quorum is always of its own voters, so its safety never depends on the list. A signature attests only applied state, so a certificate's size is no quorum either. |

- **The certificate must hold under both lists**, and only the old coordinators run. So 3 to 5 needs all 3 signatures, n grows to at most 2n − 1, and 1 cannot grow.
- **A window remains.** Until a new coordinator has started, views need all 3 old ones. A crash then costs leases, and nothing else, until either kind starts. A mistyped address is undone by a removal, which the old ones can sign.
- **Only the last can be removed.** Raft ids, disk counters and certificates have the index. A tombstone would have changed the signed format.
- **A retired coordinator falls silent at once**, but stays a Raft voter until the leader removes it. The old check counted any coordinator that answered, so a replacement beside a wiped learner could have left one voter of three, for ever. It now counts voters that answer from their listed disk.
- **A different count is still refused** until a revision has been applied, which keeps the check of mistyped files in a new network.
- **Followers redirect by index.** If every server had missed the revision and the leader was a new coordinator, all were redirected to a dead or unknown index for ever, and nobody told them of the revision. This held for replacements too (`TestServersWithTheFirstFileFindALeaderThatItLacks`). A server without a lease now asks for revisions after 10 redirects.

## A committed command reported as refused

A relay sends a command again after a timeout or a redirect, and a deposed leader redirects even the command that it has proposed. The second attempt met its own sequence number. The roster now keeps the signatures of the last 64 commands, in its snapshots too, and the leader confirms a match without running it. Keeping only the leader's own last command would have missed the commonest case, a change of leader. The command line repeats the same signed bytes while no coordinator answers, and says so if the outcome stays unknown.

## Two servers with one key

Each renewal took the listing from the other server, so neither ever settled. The leader now refuses another address while the listed one is not overdue. Dialling the listed address would refuse a server that listens on both. A plain refusal made every move wait half a lease, and three existing tests said so. A disk whose counter is above the last reported one has received the last grant, so it passes at once. With "at least" instead of "above", two copies of one disk would advance in step and alternate for ever.
