# Bug 28: the checker excuses misses that the brief forbids

State: fixed

**Found by** a model's review of the journal and the documents.

**How it showed.** Rules were loosened after failures. A miss of an unconfirmed record on 3 holders in a split counts as a stated exception, not as a violation.

**Cause.** The checker followed the manual's narrower promises.

**What was done.** Each excuse goes with its bug, and that bug's entry says so. Those that remain are outside the brief's promises, or belong to a part of a bug that cannot be fixed.

| Excuse | Result |
|---|---|
| No pacing check in seeds | Removed. A provider may send 1,000 requests a second; the most in 300 seeds was 466. A mutation without paced renewal violates the rule. |
| `lacksNewMembers` | Narrowed from one instant to the span of three readings. F+3 servers are part of the gate, and the brief permits a step back below it. |
| A stop of v1 writes in a long split | Excused only if the step to new-only follows, as when one policy did both. That step is the impossible part of [bug 7](bug-7-steps-on-the-wrong-side-of-the-gate.md). |
| Uncovered losses | Kept. The brief covers crashes that take fewer than 3 holders, and this needs at least 3, and all known ones, to be destroyed before repair could act. A downgrade counted as such a loss, and now excuses no `NOT_FOUND`. |
| A phase step in a long split | Kept for peers that were cut off for over L + G, which is what is left of [bug 7](bug-7-steps-on-the-wrong-side-of-the-gate.md). |
| Stale policy | Kept for `FOUND` to a cut-off old reader, the impossible part of [bug 6](bug-6-cut-off-old-reader.md), and for a cut-off peer's multihash before any status says new-only, while the brief has peers dual-publish. Seeds 1 to 300 had no case. |
| Cut-off and rejoining holders | The brief permits `UNAVAILABLE` there. `NOT_FOUND` is a violation if the last 3 holders were lost together, or the record was stored before the first of them, however far apart and however long ago. A later renewal does not change that. The stated exception remains for the impossible parts of [bug 3](bug-3-staggered-splits.md) and [bug 4](bug-4-unlisted-holders.md), and after a declared crash, by which an operator gives records up. The checker needs no prefix for that, since the lab can declare only the whole keyspace. |

Seeds 1 to 150 had no stated exception, and 8 uncovered losses, which were all traced:

| Seed | Records | Cause | Lookups |
|---|---|---|---|
| 89 | 4 | 14 neighbors crashed, among them all 10 holders, and returned with older disks. | `UNAVAILABLE` |
| 104 | 3 | The holders in v2 were downgraded; v1 kept its copies. | `FOUND` or `UNAVAILABLE` |
| 109 | 1 | All 3 holders in v1 of a planted record were wiped at once. | `FOUND` or `NOT_FOUND` |

**Tests.** `TestMissOfARecordOnThreeHoldersInASplitIsAViolation`, `TestMissAfterAStaggeredSplitIsAViolation`, and the cases of `TestRuleBoundaries` on both sides of each excuse.

**Limit.** The checker knows that an unconfirmed record is stored only from its next sample of the holders.
