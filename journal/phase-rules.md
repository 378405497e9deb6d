# Phase rules

## Problem

Peers change policy at different times, and a cut-off side confirms writes under an old policy for G. The initial design's rules for this were reasoned, not modelled. A mistake is a stored record reported `NOT_FOUND`, or one that a served reader cannot reach.

## Structure

The planner (`internal/migration/planner.go`) is safe for every sequence of target phases. Gates and commands only choose the target, so the model need not contain them.

```
next.phase    = one phase toward the target (forward only with F+3 v2 members)
goal          = required(next.phase), or {v2} once v1 writes have stopped and until a command
next.Required = goal ∪ latest.Complete   (and v1 stays while v2 is short of members)
next.Complete = goal ∩ {keyspaces whose timer has run for H, and for v2 a sample has passed}
```

The union yields every two-policy step, in both directions and for reversals, with no table of transitions. Thirteen policies were reachable at first, and `v1-writes.md` adds six. The figures below are from before that:

| Phase | Required | Complete |
|---|---|---|
| serve-both (genesis, v2 not populated) | 1 | 1 |
| serve-both | 1, or 1 and 2 | none, or 1 |
| prefer-new | 1 and 2 | any subset |
| new-only | 2, or 1 and 2 | none, or 2 |

## The model

`model_test.go` follows one record through the real planner and the real `policy.Policy` methods. Any target can be chosen before any policy. Writes and lookups are several steps long, start with any policy still in use or with genesis, and adopt later ones at any moment. Times count down and policies are indexed from the oldest one in use, so a finite state space covers executions of any length.

| Lifetime, G (ticks) | Policies in use at once | Renewals | States | Runs |
|---|---|---|---|---|
| 2, 1 | 2 | no | 122,686 | by default |
| 1, 1 | 3 | no | 254,679 | by default |
| 2, 0 | 2 | yes; old callers, stable members | 40,103 | by default |
| 2, 0 | 3 | yes; old callers, stable members | 703,681 | `-model.large` |
| 2, 0 | 2 | yes | 2,208,482 | `-model.large` |
| 2, 1 | 4 | no | 5,478,810 | `-model.large` |

None has a violation, nor do 500,000 random steps with lifetimes up to 9, G up to 5 and 12 policies. It assumes that quorums within a keyspace intersect (`membership-rules.md`), and it does not run the data path's code.

Without any one rule, breadth-first search finds a violation. Bold rules were not in the starting design.

| Rule removed | Steps | Violation |
|---|---|---|
| clear a mark one policy before writes skip the keyspace | 7 | unreachable |
| issue only after installation | 7 | unreachable |
| H includes G | 9 | unreachable |
| a keyspace stays populated | 9 | unreachable |
| the timer starts at installation | 10 | unreachable |
| an acknowledgement counts only up to the writer's policy | 10 | unreachable |
| the last members leave only if another keyspace is complete | 10 | unreachable |
| the first policy of a step back serves old readers | 11 | refusal outside new-only |
| the timer restarts after a policy that skips the keyspace | 12 | unreachable |
| an absence counts only up to the reader's policy | 12 | `NOT_FOUND` |
| an absence needs leased servers | 12 | `NOT_FOUND` |
| a reader asks servers before it reports a refusal | 12 | stale refusal |
| a bridge replies with its newest policy | 21 | `NOT_FOUND` |
| **the last members leave only if their keyspace is not marked complete** | 12 | unreachable |
| **the timer restarts when v2 has under F+3 members** | 12 | unreachable |
| **adopting a policy discards the confirmations so far** | 12 | unreachable |
| **adopting a policy discards the absences so far** | 19 | `NOT_FOUND` |
| **a record that expired during the lookup is no absence** | 20 | `NOT_FOUND` |

The random search alone, measured once, found 14 of the 18. It missed the bridge rule, the leave rule for marked keyspaces and the two renewal rules, so the exhaustive search carries the evidence.

## What broke

1. **Leaving a complete keyspace.** With both keyspaces complete, the last v2 members could leave. New readers then ask only v2, which is empty.
2. **Leaving and regrowing.** v2 is required, empties while v1 is complete, and regrows. Its timer had kept running, so it was marked complete without the earlier records.
3. **An announce that spans policies.** v2 confirms, empties and regrows. The announce adopts a policy that requires only v2, and reports `STORED` with no copy anywhere. Judging under the newest policy is safe only for confirmations collected under it.
4. **A lookup that spans a renewal.** The record is absent in A, is renewed into A, and its old lease in B expires. Then B is absent too, or A gains its mark. The record was stored throughout. An invariant limited to writes that began before the lookup hides this.

## Decisions

- **Does a step back to serve-both keep v2 required for one policy?** Only if v2 is marked complete. Always keeping it costs one more installation (L) and protects nothing. Never keeping it is the first row above. It cannot be skipped when v2 is short of members either: 6 or 7 leased servers still form an absence quorum.
- **v2 short of members while required.** No write is confirmed. The gate counts this as far below its threshold, because 7 of 9 servers is 78% and adoption alone would never step back. The planner clears v2's mark and does not drop v1. The price is that a split that leaves under F+3 listed v2 servers restarts the timer.
- **The timer runs for H + L.** The governor's clock is the committed epoch, which can precede the installation that it observes. The model has no such lag; this margin is reasoned. That of v1 runs twice as long, for [withdrawn records](bug-235-withdrawal-during-v1-fill.md).
- **An operator's step back holds**, and does not wait for the dwell time. Otherwise the open gate would undo it one dwell later.

## Wrong guesses

- The first model let a lookup last longer than a record lifetime, and found a 38-step `NOT_FOUND` after 4.2 million states. The rule for records that expire during a lookup works only while holders still have them, which is 2ε. The model now bounds lookups, and the absence quorums of one answer must be at most 2ε apart.
- Removing the writer's sequence check at first found nothing in 4.9 million states. Callers started only with policies still in use, but a peer that has just started has genesis. The model was too weak, and the removal test showed it.
