# Are the changed fault tests as strict as before?

A model that wrote none of these changes judged them from the history, up to commit 2e9df24. No scenario or end-to-end test was run for this entry, so the times under faults.json are computed from the files.

| Change | Commit | As strict? |
|---|---|---|
| `faults.json` resized | 8e972e8 | **No** |
| Checker: rejoining holders | 581d2fe | No; narrow and justified |
| Checker: stale policies | 9385743 | No; unavoidable |
| Checker: step back below F+3 | 9385743 | No; wider than the product's rule |
| Checker: steps after a long split | 2e9df24 | No; a stated limit |
| Planting only on listed replicas | 72a02e2 | **No** |
| Concurrent lookups in the replacement test | cd047a6 | Yes |
| `FOUND` accepted with all holders paused | a61aba9 | No; tightened here |
| Write errors under `ENOSPC` | 39b9634 | No; strict again here |
| Elections for 4 s instead of 60 s | a513d6a | Yes, for the new rule |

## faults.json

Peers, churn, links, faults, seed, targets and phases are the same. It still meets the letter of its requirement: 500 servers and 1,000 clients, under 5 minutes, churn, splits and crashes across both cutovers and a step back, 99.9% outside faults. But the load and timers of a failing test were changed, and more than load was lost.

| | Former | Present | No longer tested on real sockets |
|---|---|---|---|
| Horizon H | 77 s | 167 s | v2 was complete at about 115 s, and now at about 195 s, after the step back. So there is no new-only with a complete v2, no step back from it, and no check that new peers send no multihash, which applies only then. |
| Adoption passes 70% | 26 s | 17.5 s | The first cutover fell near the split at 32 s and the coordinator crash at 36 s. It now probably precedes both. |
| Upgraded at the start | 10% | 60% | A sparse v2, and 350 upgrades in 25 s (now 100). |
| Record lifetime | 60 s | 150 s | A provider renews about 3 times instead of 8. Only records of the first 70 s can expire, instead of the first 160 s. |
| Lookups a second; catalog; steady providers | 140; 3,000; 150 | 70; 1,500; 60 | Half of the load. |
| Epoch, probe and repair intervals | 0.25, 2, 20 s | 1, 5, 40 s | Rapid view changes. The checker's repair deadline also grows with the repair interval. |

`simulated-faults.json` keeps all of this, but CPU is free in the simulator, and neither `make test` nor CI runs it. The saturation of 32 cores is therefore an open result about the product, not a fault of the test. Report the two files as two results. The first two rows could be restored at little load, by holding adoption under 70% until 26 s and shortening the lifetime. That needs a run on an idle machine, so it is not done here.

## The checker

Each change turns a violation into something else, so none is as strict. None excuses `NOT_FOUND` for a record within its confirmed expiry.

- **`isRejoining`** excuses a miss by a reader on the holders' own side, for one lease after the heal, if the record is unconfirmed. Its test covers both sides of each bound. It does not check that the holders were removed: it also applies when no side had a majority, or during a suspected-split hold, which should prevent the miss. The older exception has the same gap. Only `TestRecordWhoseThreeHoldersAreCutOffIsHeld` tests the hold.
- **`stale_policy.go`** no longer applies promises 4 and 6 to a peer with no path to the newer policy. The indistinguishability argument in `checker.md` holds while the data path must work without coordinators. These cases are tallied and are not successes. An empty answer to an old reader, a refused new reader and a multihash in v2 are still violations.
- **The step back below F+3** is a correct rule that the checker lacked. But `lacksNewMembers` accepts one instant within the census delay, and omits servers that are cut off. The governor needs three readings and counts suspected servers as upgraded. A wrong step back during a short split that leaves under F+3 v2 servers with the majority would pass. `TestSplitCausesNoStep` tests splits on the governor alone.
- **`long_split.go`** excuses a step only if the adoption of the peers not cut off for L + G justifies it. It too accepts any one instant, so for such a step the dwell is unchecked.

## Planting

Promise 1 counts the 20 closest *live* servers. Two seeds gave `NOT_FOUND` for a record that met it, and the runner was changed instead of the product. No longer tested: a holder that is live but unlisted, or displaced by dead servers that are still listed. This is a second departure from the promise, now in the README's limits, and a clean batch of seeds does not cover it. Records reported `STORED` are unaffected. The checker is unchanged, and still reports the case if a real announce produces it. A record that cannot be planted gives only a warning, though `three-holders.json` would then miss its targets.

## End-to-end tests

- **Replacement.** The same records, readers, timeout and exact provider are required at the first attempt. Overlap adds load, and leaves repair less time between batches.
- **Paused holders.** A correct `FOUND` must be accepted, and `NOT_FOUND` still fails. But one copy outside the replica set made the whole test vacuous. It now pauses every server that has the entry, and accepts `FOUND` only if a running server has one. This edit is compiled, but has not been run.

## Unit tests

- **Write errors.** The `EIO` pass keeps the former assertion. The `ENOSPC` pass accepted success after a failure of any operation, so a `Put` that ignored its own failed log write could pass once the next flush had saved the batch. The test now simulates a crash straight after the first `Put` that succeeds after the failure.
- **Elections.** The product's rule changed: a gap over 8 s, with development timers, restarts the dwell. So the 60 s expectation was wrong. The exact comparison of `elapsed_seconds` remains, and `TestLongGapBetweenValidReadingsRestartsTheDwell` covers a 20 s gap. The boundary itself is untested. The same commit shortened the blackout in `TestEmptyCensusAfterABlackoutCausesNoStep` from 10 s to 5 s. That is right, since a restarted dwell would otherwise hide the guard under test.
