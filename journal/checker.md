# The history checker

## Problem

A test written beside the implementation shares its assumptions. `lab/checker` is written from the seven promises and the stated limits only, and imports nothing but `lab/history`. It must never blame a correct network, or its reports get ignored, and it must not excuse a broken one.

## One ordering rule

Calls overlap announces, expiries and phase steps, and clocks differ. An answer is a violation only if it is wrong under every ordering that the history permits:

- An **obligation** (STORED, a confirmed renewal, a holder list that meets the threshold, an installed policy) counts if it precedes the lookup's scheduled start.
- A **permission** (an announce start, a signed lease, an issued policy) counts if it precedes the lookup's end.
- Every call is widened by the recorder's uncertainty. An expiry is compared with a margin of ε, or 2ε for a peer whose clock is faulty.

A linearizability search was not built: the promises describe a set of expiring records, not a register, and one sweep decides them.

The first design merged each content id's obligations into one set of intervals. That is wrong. A reader can fetch a lease just before its renewal is confirmed and judge it just after it expires, so a single obligation must cover the whole call. The checker instead judges each lookup at its scheduled start, in one sweep with the obligations, and keeps only the latest expiry per record. Memory then does not grow with the number of renewals.

## Decisions where the promises leave room

| Question | Decision | Reason |
|---|---|---|
| Does a withdrawal end promise 1? | No; the record must be found until its confirmed expiry. | "Until it expires, it stays findable." |
| Is a record that was never confirmed stored? | Yes, once holder lists show 3 of the 20 closest live servers in every required keyspace at one instant. | Promise 1's own definition. |
| When is a miss the stated exception? | The record is not confirmed, and each known holder is across a partition, silent or down. | One reachable holder makes it a violation. |
| When is a loss uncovered? | No known holder's disk ever returns, the last three were lost within L plus a repair window (time in faults excluded), and no confirmation began later. | "All holders destroyed" alone would excuse a network with no repair, since churn destroys every holder in the end. |
| A miss with no holder list? | A violation, unless an operator waived a loss after the confirmation. | An excuse needs evidence. |
| When is a record lost? | Three or more UNAVAILABLE outside faults, spread over more than L plus a repair window, and no later FOUND by that reader version. | The target allows one timeout in 1,000, so a single final failure proves nothing. Shorter runs are listed as suspected. |
| Must a v1 record be in v2 after the step to prefer-new? | Only once it is confirmed again. | A step copies nothing; v2 is incomplete until then. |
| How near the gate is near enough? | Two points, and a dip shorter than the census delay is ignored. | The census is a measurement. |
| Is a step back justified above the gate? | Yes, if within the census delay before it the coordinators had a majority and fewer than F+3 upgraded servers could renew a lease. | F+3 members are part of the gate: with fewer, no announce is confirmed until the step back. |
| When must new peers stop sending multihashes? | Once the second new-only policy is installed, with v2 complete. | The first new-only policy still has v1 written. |
| What is recovery? | The start of 1,000 consecutive successes. | "The last failure" would measure the background timeouts that the target allows. |

## Peers with a stale policy

The first version reported every old reader that was served or refused, and every multihash, under a superseded policy. About 1% of the simulator's seeds failed that way, with the peer on the minority side of a split.

No implementation can avoid it. Take two runs in which a peer's side hears nothing from the coordinators: in one they are down, in the other they are cut off and install a step. The side receives the same messages in both. The data path must work in the first run, so it gives the same answer in the second. The alternative is `UNAVAILABLE` and no writes without a lease, which makes the coordinators a dependency of every call.

The argument covers only a peer that could not have learned the policy, so the checker follows each policy through the history (`stale_policy.go`). A *source* is a responsive server that can renew its lease, or that must have the policy already. A peer must have it after `PolicyDelay` (L + 2 heartbeat intervals) of uninterrupted access to a source, and until it loses its disk.

| Case | Verdict |
|---|---|
| An earlier policy permits the answer, and the peer had no source within `PolicyDelay` before the call | counted in `stale_policy_cases`; not a violation and not a success |
| The peer had the policy before it was cut off, or its side has a server that did | violation |
| The peer started with access to a source | violation: it can ask first |
| `NOT_FOUND` for an old reader in new-only | violation: absence needs leased servers, which have the installed policy |
| A new reader is refused, or a multihash is in a v2 message or store | violation: no policy permits it |

"During a split" alone was rejected as the test, because it also excuses the majority side and a peer that has forgotten a policy. The model does not treat a slow or lossy link as a loss of access.

## What it cannot see

- A FOUND that omits one of several providers: a lookup may end at the first.
- A record with no addresses, or with addresses that were announced once and are now stale.
- Whether traffic is batched. It checks only the header's pacing limits.
- Holders that repair added after the last list. A stale list can excuse a miss wrongly, so runners sample just before each fault.
- Whether repair returns a record to 20 holders, and whether a phase advances when it could. Neither is a promise.
- A promise with no observations. The report shows it as "not tested" and does not fail for it.

## Evidence

Every rule has at least one pair of synthetic histories that differ in one value, on either side of the rule's boundary (`rules_test.go`). The replica set computation is compared with a sort by XOR distance. These tests do not show that the checker catches a real defect; that takes runs with a mechanism removed.

`go test -run xxx -bench Check -benchtime 1x -count 3 ./lab/checker` judges 2 million unsorted lookups of 1 million records and allocates 1.36 GB. On a shared 32-core AMD EPYC guest it took 9.9, 14.3 and 17.5 s at a load average that reached 78, and 18.3, 21.5 and 28.2 s under the profiler at one that reached 383. It has not been timed on an idle machine. The largest single cost in the profile is map probes for records and content ids. The whole history and every record are held in memory, so 60 million records need a large machine, or a history restricted to a sample of the content ids.

## Two more cases that are counted apart

**Holders that are rejoining.** An unconfirmed renewal reached only a minority side, which was then declared crashed. 0.2 s after the heal its holders were reachable but not listed again, and the members said `NOT_FOUND`. This is the initial design's stated exception, lasting until the holders rejoin. `isRejoining` extends it by one lease after a partition that lasted a lease and kept the holder from the coordinators' majority, and only for a record that was never confirmed.

**Steps after a long split.** Two of the first 1,500 seeds stepped on the wrong side of a gate. Both had 3 to 6 clients and a write grace of 2 s, and cut some clients off for 10 s or more. The governor retains a missing peer for L + G, after which it cannot be told from one that has left; retaining it for ever would block the migration on every client that was ever switched off. The checker now recomputes adoption without the peers that were cut off for L + G, and counts the step in `long_split_steps` only if that adoption justifies it.

One seed was the checker's own error: two step-back commands were acknowledged before the first step, and it wanted a command within each phase. Two commands since the last forward step now justify two steps.

## STORED under a stale policy

Four of the first 10,000 seeds reported `STORED` with holders in v2 only, after a step back to prefer-new was installed. In each, the provider and its replicas were cut off from the step. I looked for a change to the product first:

| Option | Why not |
|---|---|
| Without leased acknowledgements, also write v1 | Every outage of the coordinators would send multihashes to servers in new-only, against promise 6. It also does not help the forward case, where v2 may be too small to confirm anything. |
| A write that skips a keyspace needs leased servers | No announce would be confirmed in serve-both or new-only while the coordinators are down. The write grace G exists to allow that. |

The initial design already pays for this case: H includes G, so no keyspace is marked complete while such a record can live. The record is in the same state as one confirmed a moment before the step. The checker therefore applies the stale-policy rule above to it, with the same proof that the provider had no source. The count is not a success, and the record stays owed to every reader that the newer policy serves (`TestRecordStoredUnderAStalePolicyIsOwedToOldReaders`). `TestRecordStoredUnderAStalePolicyIsFoundByOldReaders` builds the case on purpose.

## Holders outside the replica set

Promise 1 counts the 20 closest live servers, and the absence quorum counts the 20 closest listed ones. They differ in two ways.

- A closer server is down but listed. While it stays down it uses up one of the quorum's two spare answers, so any 3 holders still include one that answers. Only its return opens a gap, until the outside holder's handoff.
- A holder runs but is not listed. One that started a millisecond ago cannot be told from one that is off, so no reader can wait for it.

I considered having replicas name recent outsiders for the reader to ask. It would lengthen every `NOT_FOUND` under churn and still miss the second case. The two seeds that showed the gap had written straight to the disk of a server that no writer would have chosen; the checker still reports it if a real announce produces it, and none has. So "live" is defined as listed, and `TestRecordOnAHolderOutsideTheReplicaSet` tests both halves of the first case.

## Rules that were made stricter

| Rule | Before | Now |
|---|---|---|
| Step-back commands | Three events since the last forward step excused any step back. | Each command has an id and justifies one step. |
| A forward step after a long split | Countable adoption had to meet the gate at one instant. | It must for the whole dwell time. |
| A collapse within the last allowance | `PASS` | A missed target, if the last absent lookup failed and none ran later. |

Seed 7726 was the runner's error. It counted servers as old from the start of a downgrade, though they ran the new software throughout and their downgrades failed. They now count as upgraded until they stop.

## A hold is not a fault

The checker counted every call during a suspected-split hold as inside a fault. A hold is the product's own decision, so an overload that cost some leases excused itself: one run without an injected fault lost 56% of its lookups and was reported at 99.6%.

| Option | Verdict |
|---|---|
| No hold excuses anything | Rejected: after a mass crash, the design requires `UNAVAILABLE` for G in the affected ranges. |
| Coordinators report their suspects, and those keys are excused | Rejected: a false suspicion would still excuse itself. |
| The checker derives the keys from the injected stops | Chosen. A failed lookup records its key's positions. It is excused if 3 of the key's replicas stopped within 3 L of an injected fault that overlaps the hold, and have not returned. |

A hold no longer excuses announces, stored content with an available holder, or slow repair. The report prints the whole-run share before any other.
