# Bug 149: recovery from mass faults overloads the servers

State: partly fixed; the rest tried and failed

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
| Servers inherited released suspects from each other, and pulled from them every second: 17,837 sessions in one run. | A copy or a verification counts as that pull, and stands for the rest of the view. | `TestCopiedSuspectIsNotPulledAgain` |
| Each session's second round took the whole download window, so sessions took up to 150 s. | That ends half a request timeout after a session's start. | `TestSlowSourcesWithDistinctRecordsArePulledConcurrently` |
| Copies, repair, spreads and pulls from suspects competed with the verifications that they depend on. | They wait while 3 sources answer a verification. | `TestVerificationPrecedesTheCopiesOfAReturningServer`, for the copies only |
| A returned suspect's spread that outlasted the leader's timeout was requested again at once. | The leader pauses for 4 timeouts. | `TestLateSpreadOfAReturnedSuspectIsRequestedRarely` |
| A pull from a former address held up the one from the new address for 130 s. | Sessions are counted by address. | `TestVerificationDoesNotWaitForAFormerAddress` |
| A long session compared records that had expired since its start. | It advances its cutoff. | `TestLongSessionAdvancesItsCutoff` |

These have no test of their own: a verification's rounds go first in the download queue; it sends no probes while 3 replicas are unpulled; a copy, or a pull that a shrink overtakes, ends the wait for its source; at most 8 suspects are pulled at once; and `Overlay.TryAdd` uses fewer map entries.

Offloading 32 summary reads together was dropped. With 100 servers, the pulls from suspects that failed rose from 11,310 to 38,877.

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

Later runs also polled every status, and logged each session. The faults depend on timing, so no two runs have the same ones.

| Arguments | Code | All ready after the heal | Result |
|---|---|---|---|
| 44 servers | `e1c6e05`, two runs | 13 and 40 s | passes |
| | `8631067`, three runs | 73 s, and twice over 78 s | **fails** |
| | all fixes | 71 s; the cores are idle from 31 s on | **fails** on both waits below |
| 100 servers | `e1c6e05`, with one power loss | 22 s | passes |
| | parts of the fixes, three runs | over 100 s | **fails** |
| | all but part of the window's fix, two runs with two power losses, one without the cutoff's fix | 28 and 37 s | **fails**: 18 and 32 lookups `UNAVAILABLE` in a hold |
| | all fixes, with one power loss | 30 s | passes |

The unchanged script then ran once each on `88f8626`, and **failed** both times. With 100 servers, all were ready, and 22 lookups were `UNAVAILABLE`, the two examined in a hold. With 44, one server was copying at the check, and no final lookup failed.

No run missed an unexpired record. In four runs with 100 servers, the checker noted a confirmation without a required keyspace. In the one examined, a v1 provider got `STORED` during a step back while `installed_policy` still required v2, which is [bug 207](bug-207-status-names-a-dropped-keyspace.md). With long splits, 4 lookups met a lapsed record, which the checker attributes to [bug 8](bug-8-lapse-under-overload.md).

**The lapses are no loss.** That history was not kept, so the same arguments ran again, and 17 lookups met a lapsed record. All were of two providers that had been cut off for 70 and 81 s, with a lifetime of 40 s. Both reported `is_at_risk` and the past expiry. The checker took them for online: 11 lookups fell after a heal of 3 s, while `is_ready` was still true, and 6 within the 12 s from the last heal to the confirmation of all ids.

**Holds after the load had ended.** Later runs logged each server's gaps, pulls and suspects. In those that had their cores alone, all servers were ready within about 20 s, and every failure was a hold.

| Cause | Fix | Test |
|---|---|---|
| Crashed servers counted as one side with the suspects of later splits, which restarted their H. | [Bug 213](bug-213-election-extends-a-hold.md) | |
| Two disks of one server counted as two holders. | They count once. | `TestTwoDisksOfOneServerCountAsOneHolder`, for the rule only |
| Each restarted server needed its own pull from a replica that then died. | Another server's pull counts if it began after that restart. | `TestAnotherServersPullFromALostReplicaEndsTheWait` |
| A returning server compared with each source for its verification, and again for its gap. | One pull serves both. | `TestReturningServerComparesOnceWithEachSource` |

`TestPullFromBeforeARestartEndsNoWait` fails under a weaker rule. A tester, a model, found by reading that a source which was wiped during a pull still stood for a stopped server. `TestSourceThatIsWipedDuringAPullStandsForNoLeaver` fails without that fix. Another, on real processes, got `NOT_FOUND` for a `STORED` record: requests omitted their process, so a pull since an earlier restart counted for a later one. `TestPullFromBeforeARestartEndsNoWait` now has that case.

**Two attempts were tried and undone** (`26eb938`). A model that tested these fixes on real processes got a wrong `NOT_FOUND` from each, for a record on 3 holders. Both assumed that a suspect gains no records, but repair also runs beyond a split. So did a third, which [bug 208](bug-208-expired-losses-hold-keys.md) describes.

| Attempt | Commits | Why it was wrong | Test that fails with it |
|---|---|---|---|
| **Notices.** A server that stops gracefully while it is cut off stays a suspect for H, and both fault schedules stop 15 during a split. Its notice spread with its records, named its empty keys, and released it at each server that had them. | `a6aade5`, `4047a8e` | It can restart beyond the split, unseen by coordinators, and take a renewal by repair (`restarted_leaver_takes_renewal.py`). | `TestSuspectThatRestartsBeyondASplitStillCountsInAHold` |
| **Later losses.** In a simulated run of `faults.json`, one suspect held keys with two disks that were wiped a minute after its crash. A crashed disk stopped counting if it had confirmed a spread for every suspect of its keys. | `7069b5b` | A record can reach the suspect from those disks after that spread (`wiped_beside_old_suspect.py`). | `TestWipedDisksHoldKeysWithAnEarlierSuspectThatHasTheirRecord` |

**The following runs of `load.py` had the notices,** so their passes do not describe the present code. Without them, its one default run passed at `3fdd3c1`. These runs had 7 cores of a loaded machine, and the added logging.

| Servers | Code | Result |
|---|---|---|
| 44, two runs | before these fixes | **fails**: 32 final lookups held |
| 100 | the same | **fails**: 32 held |
| 44, two runs that overlapped with each other and with builds | parts of the fixes | **fails** on overload: 37 and 36 unready |
| 44 | notices, and the first part of bug 213 | **fails**: 32 held |
| 100 | the same | passes, but holds last until 52 s after the heal |
| 44 | all but the empty keys | passes, but holds last until 70 s after the heal |
| 100 | the same | passes; no lookup fails from 15 s after the heal on |

The unchanged script then ran once each on `310e2db`, which has these fixes and the notices, and **failed** both times. Neither run had a wrong answer.

- With 44 servers, all were ready, and 32 final lookups were held. Seven servers had stopped in the last 40 s of faults without reaching a coordinator. The logs do not show whose notices were missing.
- With 100, other work shared the cores: 97 processes were unready, and 1,731 lookups `UNAVAILABLE`, nearly all for overload. 88 servers awaited one of 4 dead replicas, which had been removed 2 s before a power loss of all. That was 220 s earlier, but the newest view's epoch was only 112 s after 19 terms and 62 stalls of a leader, and the wait lasts H in epochs.

At `5eaa1be`, the simulated `slow-copies.json` proved absence in 97.9% of the lookups with its own seed, and in all with seeds 2 and 3. `db6f8af` passed those three.

**What is left.** `load.py` demands recovery within 45 s, and H is 117 s there. It can still fail, in three ways:

- Servers are lost for good in its last 70 s, or stop while they are suspects. The others then receive the same messages as in a long split, so [bug 2](bug-2-hold-ends-at-write-grace.md) needs the hold, which `e1c6e05` ended after 20 s. One such suspect suffices, together with two other lost disks; [bug 208](bug-208-expired-losses-hold-keys.md) says which count. `TestSuspectsThatStopJustAfterTheHealHoldNoKey` and `TestWipedDisksHoldNoKeyWithAnEarlierCrashedSuspect` are expected to fail.
- A replica of a restarted server's saved view dies before anybody has pulled from it since that restart, and fewer than F+1 servers vouch for the view. That looks like [restored backups](bug-13-restored-disks.md) whose intact holder is cut off. An earlier pull cannot count, as `TestPullFromBeforeARestartEndsNoWait` shows. `TestRestartedServersProveAbsenceWithoutAReplicaThatNobodyHasPulled` is expected to fail.
- On saturated cores, sessions take seconds and recovery over 45 s. Epochs then also lag, and H with them.

**Cost.** A repeated copy takes one more round trip. A removed source that returns without a listing is noticed up to 4 L later. Copies and repair wait for a verification's pulls, and a server that is lost meanwhile has confirmed no spread. Slow sources may send the same few records. A restarted server's first request to each source is about 15 B longer.

**With the [key filter](key-filter.md),** holds no longer affect content that was never announced. Four of the tests above now assert that. The holds themselves remain for keys with an entry, such as content that has expired or was withdrawn within K, so each test keeps its marker for such a key. The wait for a dead replica [cannot be avoided](operator-remedies.md#a-power-loss-from-which-one-server-does-not-return).

**Set arithmetic saturated the servers.** In `load.py` with 44 servers on 3 cores, the network did not recover within a minute of the heal. Profiles of one run each showed why:

| Work | Share of all CPU time | Change |
|---|---|---|
| Each round of a filter copy judged every gap again, and built an overlay of all sources for each. | 27%, then 11% | A gap is judged again only after a pull, a past view or a view change. |
| Those overlays, and those of other sessions | 11% of what was left | None is built while the sets test too few bits to exceed its limit. |
| A view change judged the holds once for each past view. | 7% | Once for all. |
| Go maps in set operations | | A table that is cleared in constant time. |
| Sorting the segments of fragmented leases | 13% during writes, then 6% | The sort starts from sorted runs. |

`BenchmarkSelectAtLeast` went from 680–820 µs to 530–660 µs with the table (three alternating runs), and to 210 µs without the overlay (one run).

**`load.py` still fails after a power loss beside lost disks.** Five seeds ran at `94a3b8a`, with 100 servers on 6 cores each; the last two with `--phases 2,wait,wait,back,resume-v1,0`. None had a wrong answer, and two reached new-only without a leak. The two without a power loss passed. The other three had 32 to 96 final lookups `UNAVAILABLE` in a hold, nearly all of never-announced content, and one had 21 servers that were still copying. One run with `--control` and 44 servers passed.

A sixth run, with 70 servers and little load, logged the filter gaps that lasted over 20 s. The commonest ended in the epochs of its two power losses, and had 4 to 9 covering sources, where 10 are needed. In those whose view was known, 3 to 6 of its replicas could not be pulled. Such a gap lasts H + K, so any hold in the next week meets it.

| Option | Outcome, by reasoning |
|---|---|
| Count a restarted server as a source | Wrong after an undetected restore ([operator remedies](operator-remedies.md#a-power-loss-from-which-one-server-does-not-return)). |
| F+1 covering sources and a pull of every listed replica, as records have | It finds every stored record, but can deny one on 3 holders that are cut off, where the hold would not. |
| A server that has pulled a replica since its restart stands for it, as it does for records | It weakens nothing, and covers replicas that leave or lose their disks after the power loss. It cannot help if one was lost before. |

[A later entry](recovery-targets.md#gaps-after-a-power-loss) has what was built of that, and why most such gaps must stay.

**Tests of what remains.** These are expected to fail: `TestRestartedServersProveAbsenceWithoutAReplicaThatNobodyHasPulled`, `TestSuspectsThatStopBeyondASplitHoldNoKeyAfterTheHeal`, `TestServerReleasesAStoppedSuspectOnlyWithItsRecords`, `TestSuspectsThatStopJustAfterTheHealHoldNoKey`, `TestWipedDisksHoldNoKeyWithAnEarlierCrashedSuspect` and `TestLossesThatTookNoWritesCountForOneHorizon`.
