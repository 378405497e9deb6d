# Violations and failed calls in the seeded schedules

## Problem

10,000 seeds must have no violation. At `a2fcbd8`, 881 of 10,200 also had a failed call outside faults, and nobody knew how many of those the product could avoid.

## Runs

Every change of the product changes the course of every seed, so a passing range is a sample and no proof. The fresh range shows that: it was run on nearly the code that had just passed. A seed takes 3.2 s of CPU on average.

| Commit | Seeds | Failing seeds | Seeds with failed calls outside faults | Those calls |
|---|---|---|---|---|
| `bf9f6a5` | 1 to 10,200 | 9354, 9624 | 733 | 6,167 of 784,509 |
| `e076be4` | 1 to 10,200 | none | 711 | 6,018 of 784,602 |
| `54cc116` | 12,234 between 10,201 and 31,000 | 10728, 12649, 14349, 15710, 18403, 18658, 30806 | 884 | 7,148 of 940,149 |
| `2bbf3cb` | 1,384 from 32,001 | 32895, 33031 | 100 | 800 of 102,647 |
| `c7c8445` | 16,208 between 40,001 and 60,000 | 41534, 49713 | 1,107 | 9,255 of 1,250,521 |
| `8305aa7`, `f20918f` | 2,204 from 60,001 | none | 154 | 1,214 of 168,643 |
| `c8d36d4` | 1 to 10,200 | 1293 | 697 | 5,891 of 782,698 |

## Violations

Each test named here fails without its fix.

| Seed | Report | Cause | Fix |
|---|---|---|---|
| 18403 | a confirmed record missing | The provider's clock was a minute ahead, so its renewals failed. Its schedule credited them anyway, and once v1 was dropped `earliest_expiry` promised a time that no server had confirmed. The lookup was right, and the status wrong. | Each signing caps the schedule at the present expiry. When v1 is dropped, a v2 lap with best-effort failures inherits v1's expiry. `TestEarliestExpiryHoldsAfterTheClockIsSetBack`, `TestEarliestExpiryIgnoresAFailedBestEffortRenewal` |
| 12649 | a planted record missing | Two holders were cut off. The third lost its lease to a full disk, and its next repair round came after the hold. | It pushes its keys when it loses the lease. `TestRecordOnAFullDiskSurvivesLosingItsOtherHolders` |
| 10728 | a refusal after a step back | Every server's round trip exceeded the renewal's timeout. The requests kept them listed, and all grants, with the new policy, were discarded. | The next attempt still starts after one timeout, but a reply counts for two. `TestServerWithSlowLinksUsesLateGrants` |
| 9354 | a step back above the gate | An unhealthy server sent client heartbeats if it had restarted since its removal. Only the downgraded ones had. | A server is a client while the coordinators refuse it. `TestRestartedUnhealthyServerIsNotCountedAsAClient` |
| 30806 | a step below the gate | The servers of the only old client left before three readings had retained it. | The warm-up follows departures as well as returns. `TestCensusWarmsUpAfterManyServersLeave` |
| 14349, 18658 | the same | An old client never had a link to the only address that it knew. | [The lab's true adoption](test-changes.md#clients-that-have-never-had-a-link) |
| 15710 | the same | One of three clients was cut off 1.2 s after its start, before it was counted. | **None.** The manual states the limit, and the checker still reports it. |
| 32895, 33031 | a record thinly held, or lost | The checker | [Both rules](test-changes.md#two-false-reports-of-the-checker) |
| 41534, 49713 | an unknown provider | A faulty server with a fast clock signed a valid record instead of an expired one. | [The fault](test-changes.md#the-expired-record-of-a-faulty-server) |
| 1293 | the same | Servers copied the forger's valid claims under its expired lease, and its other records had an unexpired lease for the same serials. | [The fault](test-changes.md#a-second-key-for-expired-records). With it, the 919 seeds of 1 to 10,200 with `bad_replies` pass at `c8d36d4`. |
| 9624 | a panic of the simulator | It planted a record on a server that had just stopped. | A nil check that works on an interface. |

Rejected for 10728: a longer timeout while the lease is lost, because each dead coordinator would then delay a recovery by that long. Rejected for 15710: counting a client from its first heartbeat, because rotating identities could then hold a gate closed.

## Failed calls outside faults

A script read each history. A seed counts in the first row that applies to one of its failed calls, with all its failed calls.

| Cause | Seeds (calls) at `bf9f6a5` | At `e076be4` | At `c8d36d4` |
|---|---|---|---|
| Fewer than F+3 servers are left | 60 (698) | 55 (617) | 52 (623) |
| A new peer reaches no address that it knows | 63 (330) | 67 (327) | 69 (351) |
| v2 is needed and has fewer than F+3 servers | 158 (1,612) | 128 (1,299) | 134 (1,409) |
| All but F of a replica set lost their disks | 342 (3,300) | 356 (3,573) | 356 (3,323) |
| A suspected split holds the key for G | 24 (62) | 32 (80) | 35 (95) |
| No keyspace is complete and ε is 0.5 s, about the duration of a lookup | 44 (87) | 29 (54) | 24 (49) |
| Other | 42 (78) | 44 (68) | 27 (41) |

The design demands the first five. The fourth row rests on the reader's own reason, so it was compared with the histories: in 344 of the 357 seeds with that reason, enough disks were destroyed within 4 s. Nine of the other 13 were read, and each lost its disks while another fault had shrunk the keyspace or delayed the copies. Seeds have no `bootstrap` list, which would remove most of the second row.

The last row is mostly a wave of upgrades with a view every 250 ms, or three crashes within a lease, against timeouts of 2 and 4 s. Traces of it, and of the third row, showed these defects:

| Defect | Alone, before | After |
|---|---|---|
| A reader reread only the silent replicas, which cannot report their own removal | 3 of 20 crashed: `UNAVAILABLE` after 10 s | `NOT_FOUND` |
| A bridge gave up while it fetched a new view or reread under it | of 200 bridged lookups during joins and two policies, 20 or more over 1 s, the slowest 9.73 s | 1, and 1.65 s |
| A replica that had been handed one view was not handed the next | the same | 19, and 1.81 s; with the former, none, and 0.73 s |
| An expired server could downgrade without a count of the remaining ones | v2 below F+3 | refused |
| A delayed renewal listed a server again after its leave, and other leaves counted on it | v2 at 7 servers with no crash | the leave's counter voids it |
| A server that left before its first grant could not vouch for its copies, and its raised counter hid a stale disk. The former row had widened that from one renewal to two. | a handoff that stalls until its timeout; a backup accepted | the leave waits for that grant |

The first version of the view poll ran at every retry and was free. `TestFailingLookupCostsAFewCalmOnes` failed with 90 requests against a limit of 88. Every second retry, paid from the lookup's budget, gives 87, as without it.

## Not done

- Rereading at once after a new policy gained nothing in that test, since the handover covers it.
- Counting answers of two consecutive views together would help during a wave. It changes the absence rule for about 20 seeds.
- Epochs omit the time of each commit, so with coordinators 150 ms apart a hold of 20 s took 33 s (seed 1625). Crediting that time after entries without a change would keep every safety bound that starts at a change. But it gives up the simple rule that no two epochs are further apart than their commits, for timers that are about a tenth long in production.
- A lookup with an absence quorum waits for a page that one lossy server has announced, up to a request timeout (3 to 6 seeds). That is what finds a record on one holder.

## After the key filter

The key filter seemed to have raised the failed calls from 0.8% to 1.1%. But the targets of overloaded seeds took a withdrawn record's `NOT_FOUND` for a failure, which was 19 of 61 in seeds 4310000 to 4310098. `wayfern-lab seeds` now also counts without the seeds that destroy most disks of some key's replicas. No seed destroys most coordinators' disks.

| Seeds 4310100 to 4310318 | Seeds | Failed calls | Definite |
|---|---|---|---|
| all | 219 | 113 of 15,975 | 99.29% |
| without that loss | 192 | 38 of 14,611 | 99.74% |

An hour of commits later, 247 seeds from 4310400, 4310600 and 4310800 on had 92 of 19,574 failed calls (99.53%), and 33 of 18,565 without that loss (99.82%). No seed had a violation. All four figures **miss** 99.9%, and single seeds dominate such small samples: the first 192 seeds gave 99.96%.

In the later sample, 24 of the 33 followed the loss of 3 or more servers for good: held keys, or announces in a keyspace that had become too small. In 5, a lookup of 2 or 4 s waited for a page that a replica had named.

| Cause, in the first sample | Seeds | Calls |
|---|---|---|
| Most disks of a key are destroyed | | 75 |
| After a lasting crash and a power loss, every replica is still verifying its store, and filters prove nothing | 4310298 | 26 |
| A hold after 3 or 4 servers have gone for good, in which filters prove nothing for those keys | 4310301, 4310145, 4310318 | 11 |
| No keyspace is complete, and answers expire after ε | 4310140 | 1 |
