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
| When must new peers stop sending multihashes? | Once the second new-only policy is installed, with v2 complete. | The first new-only policy still has v1 written. |
| What is recovery? | The start of 1,000 consecutive successes. | "The last failure" would measure the background timeouts that the target allows. |

## Where the checker is as strict as the letter

An old reader that is cut off with servers that never received the new-only policy can get FOUND after the policy is installed. The data path is meant to work without coordinators, so the design may permit this, but promise 4 does not, and it is not a stated exception. The checker reports `old_reader_served`, and its examples say whether a split was in progress. The same holds for a refusal after a step back is installed, and for a multihash from a peer with a stale policy.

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
