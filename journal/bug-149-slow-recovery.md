# Bug 149: recovery from mass faults overloads the servers

State: partly fixed; the rest not reached

**Found by** a model that tested client histories.

**How it showed.** Under load and random faults, 34 of 53 processes were unready 45 s after the heal, and 295 of 988 lookups were `UNAVAILABLE`. A second run had 13 unready, and one of `e1c6e05` none.

**Causes and fixes.** Each test fails without its fix. No fix changes the rules that a [verification](verification.md) or a copy must satisfy.

| Cause | Fix | Test |
|---|---|---|
| A stalled verification repeated its finished pulls: 3,300 comparisons in 30 s among 11 servers. | It probes the source's coverage, and pulls again only after a gain. | `TestStalledVerificationRepeatsNoComparison` |
| So did a stalled copy. | The same. | `TestStalledCopyRepeatsNoComparison` |
| Each gap waited for two timeouts of its dead sources before a copy was repeated. | An attempt does not wait for a removed source whose reply is overdue. | `TestDeadSourcesDoNotDelayTheRepeatOfACopy` |
| A source that died during a copy counted as a transfer for 30 s or more, which held back all repeats. | It stops counting at its first timeout. | `TestSourceThatDiesDuringACopyDelaysNoRepeat` |
| A quarter of all sessions went to dead servers. | Calls to a silent removed source back off to 4 L. | `TestDeadRemovedSourcesAreCalledRarely` |
| A shrink discarded the pull from a replica that was then lost, so all restarted servers awaited it for H. | That pull still ends the wait. | `TestShrinkKeepsThePullFromAnAwaitedReplica` |

`Overlay.TryAdd` also uses fewer map entries. A time limit on a session's exclusive use of the download window was dropped, since no test showed a gain.

**Runs** of the tester's `load.py`, one each, on 4 cores that other work also loaded, so they vary widely.

| Arguments | Code | Result |
|---|---|---|
| 44 servers | `e1c6e05` | passes |
| | before the fixes | 32 unready |
| | with parts of them, three runs | 31, 7 and 0 unready. The last had 8 `UNAVAILABLE` lookups after 5 servers were removed with no fault injected, which was not traced. |
| | `3646a0d` | **fails**: 31 unready, and the last copy ends 78 s after the heal |
| long splits | `3646a0d` | passes |
| coordinator faults | `3646a0d` | passes |
| default, 100 servers | `3646a0d` | **fails**: 4 unready, and the last copy ends 55 s after the heal |

No run missed an unexpired record. With long splits, 4 lookups met a lapsed record, which the checker attributes to [bug 8](bug-8-lapse-under-overload.md); they were not traced.

**What is left.** In the runs that recorded it, the cores were saturated, and no function dominated the profile. A returning server compares with each source for its verification, again for its gap, and again for further keys: 69 comparisons with 23 sources in `TestReturningServerComparesOnceWithEachSource`. Those sessions share one queue, so a verification can take over a minute, and copies from that server must be repeated after it. Letting one session serve both purposes, or running the verification first, was not tried.

**Cost.** A repeated copy takes one more round trip. A removed source that returns without a listing is noticed up to 4 L later.
