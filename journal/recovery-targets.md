# Recovery without an operator: targets and limits

The [key filter](key-filter.md) was to keep never-announced content definite after large losses. This entry has each target, its last figure, and for each miss the attempts and the limit.

## Targets

| Target | Measured | Method |
|---|---|---|
| 99.9% within 30 s of losing 5% or 10% of 1,000 servers | **met**: 100% and 100% of 4,265 | `rack-loss.json` with that share, simulated at `6a2d12e8`, one run each |
| 99% after 25% | **met**: 99.77% of 4,266 | the same |
| 96% beside a split of 30% | **met**: 98.95% of 4,277 | the same |
| Stored content is `FOUND`, with a p99 within 2× of calm | **met** in the simulator: all found; at most 166 ms against 135 ms | the same four runs, before and after the first 30 s; time to the first provider |
| 99.99% at 30% crashes an hour | **met**: no sampled key was held and without a filter quorum in the first 42 h of 48; 0.083% were held | `TestChurnIsNoSplit -full-soak`, 60,000 servers. It models the membership only. |
| 99.9% of all calls outside faults, in 3,000 seeds | **missed**: 99.23% of 416,550; 99.67% of 380,411 without the seeds that destroy most disks of a key | 5,300 new seeds between 4320000 and 4350199, at commits from `26fc64f8` on; the last 1,200 at the code of `c23e116a`, with no failure. Four earlier ones failed: 4330070 ([bug 319](bug-319-status-requires-a-dropped-keyspace.md)), 4331190 ([320](bug-320-false-lease-confirms-a-refusal.md)), 4321941 ([321](bug-321-unanswered-query-postpones-withdrawals.md)) and 4321539 ([7](bug-7-steps-on-the-wrong-side-of-the-gate.md)). |
| The six scripts of recovery on real processes | **missed**: 5 pass | one run each, on 4 shared cores |
| `faults.json`, 5 of 5 | **missed**: [3 of 5](bug-313-faults-scenario-got-worse.md) | real sockets, at `a7944ec2` and `ba5d6550` |
| `load.py`, 5 of 5 | **missed**: 3 of 5 at `26fc64f8` | seeds 1 to 5, 100 servers on 6 cores each |

The script that fails replaces half of a network of 12, which [no safe rule allows](operator-remedies.md#replacements-in-a-small-network). The script of a power loss passes only because it kills processes, whose [restarts are intact](../docs/storage.md#intact-restarts). After a real power loss with one dead server, [the wait remains](operator-remedies.md#a-power-loss-from-which-one-server-does-not-return).

On real processes, a complete list of providers has a p99 of 1.6 s between a mass loss and the removals, probably since it waits for the dead replicas. In the hold that follows, the p99 was 56 ms against 18 ms before the loss. That one run shared its cores with two others, so the factor of 2 is not shown there.

## Gaps after a power loss

Restarted servers cover their view only by pulling every replica of it. If one is gone, the gap lasts 7 days, and any hold in that time blocks never-announced content too. Both failed runs of `load.py` had such gaps, over a horizon old. A debug build logged why, once for each server, keyspace and gap; 14 more had no known view:

| Replicas that could not be pulled | Seed 1 | Seed 4 |
|---|---|---|
| wiped, perhaps beside others | 213 | 0 |
| only removed | 0 | 180 |
| only removed, but a server that was no replica covered the view | 0 | 31 |

In seed 1, four disks were wiped 3 s after the restart, and a pull counts only after 2 L = 6 s. In seed 4, 42 servers restarted during a split, and others left before it healed.

| Option | Outcome |
|---|---|
| A pull still counts after its disk is replaced | Built. The first pull from the new disk had erased it, by mistake. `TestFilterPullCountsAfterItsDiskIsReplaced` fails without it. |
| A server that has copied the view stands for lost replicas | Built, [with its model](key-filter-model.md#a-copier-stands-for-lost-replicas). It applies to the last row, so to 7% of those gaps. `TestCopiedFilterStandsForAReplicaThatIsLostLater` fails without it. |
| A replica that has pulled another since its restart stands for it | Not built. Its pull must begin 2 L after the restart of the server that relies on it, and by then that server has pulled too. The first guess was that this would be the fix. |
| Q pulled disks and every present replica suffice, once the records are verified and not held | Rejected. It would apply to all three rows. The model has no holds, and finds a false absence without that condition. With it, the case below remains. |
| Short first deadlines, which a second round extends once coordinators have accepted the acknowledging disks again | Not tried. A rollback could then lose only a short deadline, so the gap would end with the wait for the records. It changes every refresh. |

A tester, a model, ran both rules on real processes, and 1 of 10 runs with a wiped disk kept its gap. So did 6 of 24 simulated runs with staggered starts. The former disk covered the gap's epoch, so nobody pulled the new one, which the pull of every present replica needs. With that fixed, 60 of 60 simulated runs pass, and `TestReplacedDiskIsPulledAlthoughItsFormerOneCoversTheGap` fails without it. In 10 further real runs on saturated cores, 399 of 400 absent lookups were `NOT_FOUND`; the other was not traced.

**The limit.** In run A, 4 replicas are wiped just after a power loss of all. In run B, those 4 and 7 others had acknowledged an intent, and the 7 are rolled back to snapshots. The provider then stores its record on 3 servers, which are cut off. The remaining disks are the same in both runs. A wants `NOT_FOUND`, and promise 5 forbids it in B. The present rule accepts this only if all 11 are rolled back.

A machine that runs `load.py` must also have cores to spare. With 64 to 100 servers on 4 to 6 cores, three runs ended with 51 to 72 processes unready. In the profiled one the cores were saturated throughout, and a restarted server took 80 s and 32 attempts to copy 334 records. After the faults, the coverage of copies took 15% of the CPU time, and the rest of the profile was flat. Each attempt now computes a source's coverage once, and that share was 6% in a later run with other faults. That run and another, with 44 servers on 4 shared cores at `4accf96f`, still **failed** without a wrong answer: 40 and 18 processes were unready, and the second had 96 held lookups, which were not traced. The five runs were not repeated on enough cores since restarts are intact.

## Expired content in a hold

`faults.json` also looks up content that has expired, and counts it as absent. Such a key keeps its filter entry for K. Simulated at `--scale 0.3`:

| Seed | Absent lookups `NOT_FOUND` outside faults | Failed | … of never-announced content |
|---|---|---|---|
| 1 | 97.54% | 77 | 1 |
| 2 | 100% | 0 | 0 |
| 3 | 98.23% | 60 | 0 |
| 4 | 99.97% | 1 | 0 |

One earlier run of seed 1 was traced. One server did not return from the second split, and stayed a suspect. The 15 disks that the scenario wipes during that split then held keys together with it, until the end of the run. At full size the simulated run had no failure. The real runs were not traced, but the last three had no failure of never-announced content.

**The limit.** The provider of such a key may have renewed it on exactly those 3 servers, without a new intent. The others would have the same disks and the same messages, so `NOT_FOUND` could be wrong.

| Option | Outcome |
|---|---|
| Drop an entry after a comparison with the other replicas | [Unsafe](key-filter-model.md#the-problem) in two designs. |
| Do not count a disk that has spread its records since the suspect's loss | [Undone](bug-149-slow-recovery.md) after a wrong answer. These losses are simultaneous anyway. |
| A shorter K | It removes only the oldest entries, and shortens the outage that records survive. |
| Count such lookups as inside the fault | That changes the checker, not the product. |

## Fresh seeds

Another 754 seeds, from 4400000 at `26fc64f8`, gave 99.32% and 99.70%. These are the 162 failed calls of the 667 without a mass loss of disks, by the reader's reason. The largest seeds of the first five rows were read.

| Cause | Calls | Seeds | Limit |
|---|---|---|---|
| A hold, for content with a filter entry | 32 | 8 | the section above |
| Everything loses power, and one server does not return | 29 | 2 | [bug 13](operator-remedies.md) |
| No recovery by the end of an overloaded seed | 27 | 5 | In the two largest, 5 of 14 and 6 of 9 servers were lost for good, the latter before a power loss. |
| An announce is unconfirmed | 23 | 4 | In the largest, 7 servers were left, and a write needs 8. |
| Answers expire after ε = 0.5 s, or a named page is late | 19 | 11 | [earlier survey](seed-survey.md#not-done) |
| A new reader reaches no address that it knows | 12 | 3 | Seeds have no `bootstrap` list. |
| A hold, for never-announced content | 6 | 2 | not traced |
| Other | 14 | 11 | not traced |

The target allows 53. The first two rows alone have 61, and each needs a guarantee to yield, so no class was fixed.

One overloaded seed had a violation: in 4400306, the record of a running provider lapsed after its renewals had fallen 8 s behind. The seed passes at `6a2d12e8`.
