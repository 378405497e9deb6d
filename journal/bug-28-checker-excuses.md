# Bug 28: the checker excuses misses that the brief forbids

State: partly fixed

**Found by** a model's review of the journal and the documents.

**How it showed.** Rules were loosened after failures. A miss of an unconfirmed record on 3 holders in a split counts as a stated exception, not as a violation.

**Cause.** The checker followed the manual's narrower promises.

**What was done.** Each excuse goes with its bug, and that bug's entry says so. Those of the open bugs remain.

| Excuse | Result |
|---|---|
| No pacing check in seeds | Removed. A provider may send 1,000 requests a second; the most in 300 seeds was 466. A mutation without paced renewal violates the rule. |
| `lacksNewMembers` | Narrowed from one instant to the span of three readings. F+3 servers are part of the gate, and the brief permits a step back below it. |
| A stop of v1 writes in a long split | Excused only if the step to new-only follows, as when one policy did both. That step is the impossible part of [bug 7](bug-7-steps-on-the-wrong-side-of-the-gate.md). |
| Uncovered losses | Kept. The brief covers crashes that take fewer than 3 holders, and this needs at least 3, and all known ones, to be destroyed before repair could act. |
| Stale policy | Kept for `FOUND` to a cut-off old reader, the impossible part of [bug 6](bug-6-cut-off-old-reader.md), and for a cut-off peer's multihash before any status says new-only, while the brief has peers dual-publish. Seeds 1 to 300 had no case. |
| Cut-off and rejoining holders | The brief permits `UNAVAILABLE` there. `NOT_FOUND` is now a violation if the last 3 holders were lost together, or within a lease of each other after the record was stored. The stated exception remains for what is left of [bug 2](bug-2-hold-ends-at-write-grace.md) and [bug 3](bug-3-staggered-splits.md), and after a declared crash. |

**Tests.** `TestMissOfARecordOnThreeHoldersInASplitIsAViolation`. `TestMissAfterAStaggeredSplitIsAViolation` is expected to fail.
