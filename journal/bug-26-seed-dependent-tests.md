# Bug 26: tests that failed when random draws shifted

State: partly fixed; the rest tried and failed, or a matter of speed

**Found by** a model's review of the journal and the documents.

Each test was run with other seeds of the simulated cluster. [Test changes](test-changes.md#tests-that-depended-on-their-seed) has the bounds before and after.

| Test | Failed | Cause | Then |
|---|---|---|---|
| `TestSilentRegionOfBridgesBlocksNoAnnounce` | 2 of 8 | the product | 12 of 12 pass |
| `TestSplitCostsNoLookupOfAReachableRegion` | 2 of 16 | the product, and one seed without a second region | that seed has its own test |
| `TestProviderOfALaggingServerHidesIDsOnceTheStatusSaysNewOnly` | 1 of 8 | its set-up | 12 of 12 pass |
| `TestBusyServersGetEachEntryAboutOnce` | 3 of 40 | its mock server | 40 of 40 pass, in 9.95 to 11.8 s against 12.5 s |
| `TestBulkAnnounceKeepsTheQueueOfAVerySlowLinkShort` | 5 of 40 | a percentile at the edge of the start | after the start, at most 111 ms in 40 seeds against 150 ms; the percentile has its own test |
| `TestRestartWithBareMajority` | 9 of 400 | a split vote | the same limit, and a test of the share of split votes |
| `TestJitterIsNotTakenForAQueue` | 4 of 40 | the product | 40 of 40 pass |
| `TestFailingLookupCostsAFewCalmOnes` | 4 of 8; later 2 of 50 | its count; one sample of a random cost | seed 1, and the mean of 4 seeds |

**The silent region.** After a timeout, a provider drew its next bridges from the whole keyspace, and could draw the silent region until the call ended. It now draws them from the other half.

**The split.** A reader refused 219 of 370 lookups of a reachable region. A lookup had started after the probes of [bug 88](bug-88-split-refused-reachable-records.md) were sent, so their prompt replies did not count for its silence. The reader took that for an overload, and sent no probe for a request timeout. A prompt probe now explains every silence that awaits it. `TestSilenceThatBeginsAfterPromptProbesCostsNoLookup` has the seed.

**The lagging server.** The set-up waited until the first server of a list had the policy, and needed another that did not. It now waits for any server.

**The busy servers.** The mock reported a write's own 250 ms as a wait before the handler. A server assumes that later writes wait as long, so an idle one refused reservations: one idled 17 times for up to 470 ms. The write now takes that time on the disk.

**The slow link.** The initial window of 256 KiB queues for up to 2.4 s at 125 kB/s. About 5% of all messages are sent meanwhile, so the 95th percentile fell on either side. The trace also showed that a server's baseline can absorb the provider's own queue after 40 s. A probe on an empty link prevented that, but cost 5% of the rate and changed no failing percentile, so it was not kept.

**The bare majority.** In each slow run the new leader skipped a term: both survivors had campaigned at once.

**The jitter.** The rate was 0.83 to 2.12 MB/s. A provider estimates jitter by the lowest decile of the delays above each server's baseline. A sample that lowered the baseline counted as a delay of 0, and over a tenth of a server's first 10 samples do that. So the estimate stayed near 0 for about 200 samples, and jitter was taken for a queue. Such samples now count only if they lower the baseline by over 50 ms. The rate is now 1.9 to 3.9 MB/s.

**The failing lookup.** The test counted every `Relay` of the reader, including those of heartbeats and of requests for seeds. It also counted a lookup's relayed attempt three times, where [its figures](admission.md) say twice. The corrected count depends on which dead servers the reader draws: with dead replicas, a new reader sent up to 3.77 times the requests of a calm lookup, against a limit of 3.75, and usually about 3.3.

All of `lab/simulation` was then run with seeds 2 and 3, which failed five more tests. None gave a wrong answer or lost a record. Four were faults of the product, and those tests now run their failing seeds too.

| Test | Failed | Cause |
|---|---|---|
| `TestBrokenLinksCostNoAnswerAndNoLease` | 4 of 24 | [bug 165](bug-165-attempts-spent-on-coordinators.md) |
| `TestGracefulStopOfAWholeReplicaSetLosesNothing` | 3 of 24 | [bug 166](bug-166-probes-among-stopped-replicas.md) |
| `TestNewKeyspaceIsFilledWithinOneIntervalOverSlowLinks` | 2 of 24 | [bug 167](bug-167-fill-after-paced-conversions.md) |
| `TestCopyFromANearlyEmptySourceListsNoRecords` | 1 of 16 | [bug 172](bug-172-collision-lists-a-range.md) |
| `TestStandInsSendOnlyTheRecordsThatOthersLack` | 2 of 16 | simultaneous sessions |

## The flash crowd

On 8 idle cores, other keys' p99 in `flash-crowd.json` rose 2.65 to 2.86 times in three runs of `3fdd3c1`, and not at all in three of `e1c6e05`. The median stayed at 36 ms, and no answer was wrong.

A copy with 3/8 of the servers, the crowd and its rate ran twice on 3 cores, with temporary code that listed slow lookups. It repeated the stage with the same clients.

| | First crowd | Second crowd |
|---|---|---|
| other keys' p99 over calm | 2.37, 2.00 | 1.00, 1.05 |
| their lookups over 200 ms, of about 1,500 | 36, 14 | 1, 0 |
| of those, in the crowd's first second | 36, 10 | 0, 0 |

In the second run, all 3 cores were busy for the first 0.5 s of the first crowd, against a mean of 1.2. The second crowd saturated none. So the cause is neither packet loss nor the hot key's steady load: all clients make their first lookup at once, on the cores of every other peer. Half a second has 3% of the samples, which decides the p99. The [handshake](bug-22-stolen-server-key.md) makes a first contact dearer, and probably explains the difference from `e1c6e05`; no profile was taken. What is left is speed, and the scenario is unchanged.

**The cause was the reader's sharing.** A client started another lookup of the key every eighth of a hedge delay, and a result that took longer than a hedge delay neither ended the others nor made the key hot. So slow first replies multiplied the first contacts: 26 lookups for 40 calls in `TestCrowdOfCallsWaitsForALateFirstReply`. Once the [limiter](limiter.md) refused none of them, the ratio in the smaller copy rose to 9.3. Now calls wait for the first reply, a result within the cache's lifetime ends them all, and each counts towards a hot key. The ratio is 1.16, 1.31 and 1.13 in three runs of that copy.

## Two cores

`make test-e2e` passed its one run at `3fdd3c1` on 2 cores of a shared machine, unchanged, in 47 minutes. `test/e2e` took 39 of them, against its timeout of 60, since it runs one network at a time there. Kubo and the other clients were built beforehand. The test of the alert rules was skipped, for lack of `promtool`.

## What is left

None of it is a wrong answer. Other seeds would probably fail more tests.

- **Simultaneous sessions.** The returning server's repair and a stand-in's handoff can find at the same time that a replica lacks a record, and both send it: up to 84 records, where 80 allows no duplicate. A later handoff only moves the overlap. With 1 s more, 1 of 24 seeds failed, and with 3 s more, 2 of 48. A random 1.5 to 4.5 s passed 32, but rules out no overlap either. None was kept. `TestSimultaneousSessionsSendARecordOnce` has a failing seed.
- **The slow link's start.** With 2 of 16 seeds, and earlier 7 of 32, 5.0% to 5.3% of the messages wait over 150 ms, against a limit of 5%. `TestInitialWindowDelaysFewMessagesOfAVerySlowLink` reports that as an expected failure. An initial window of 224 KiB instead of 256 passed all its 16 seeds, but 2 of the 8 with jitter then missed their rate, so it was not kept. With the corrected estimate of jitter, it fails 13 of 16 seeds.
- **A rolling restart** [misses its target](../docs/performance.md#data-movement). [Its bytes](restart-bytes.md) has the attempts. `TestBytesMoved` takes minutes, so it needs its flag.
- **Limits near a random result.** The bare majority and the failing lookup keep their original limits for seed 1, so a shift of the draws can still fail them. No test can both reject every run that these limits reject and pass with every seed.
- In 4 of 200 seeds, `TestBrokenLinksCostNoAnswerAndNoLease` cuts a joiner off from all three coordinators. That [needs a bootstrap server](../docs/transport.md#relays), which its set-up lacks.
- **Two scenarios** miss targets that they met earlier: [`faults.json`](test-changes.md#the-time-for-new-only-in-faultsjson) and [`slow-copies.json`](bug-3-staggered-splits.md). [Bug 231](bug-231-new-only-misses-its-time.md) and [bug 149](bug-149-slow-recovery.md) have the attempts and the later runs. On real sockets and 32 idle cores, `faults.json` passed 6 of 6 runs at `e1c6e05`, 1 of 3 at `8631067` and 0 of 3 at `d13eae5`, always without a violation. In 2 of the 5 failures, adoption fell before the step to new-only had ended; it now takes about 28 s longer. In the other 3, absent lookups stayed `UNAVAILABLE` for 48 s or more after the wiped disks, which was not traced. These runs predate the fix of bug 208. One run of `8631067` on 16 cores missed both.
- **The flash crowd** meets its target in the smaller copy. It was not run again at full size.
