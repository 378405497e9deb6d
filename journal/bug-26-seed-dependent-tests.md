# Bug 26: tests that failed when random draws shifted

State: partly fixed; the rest not reached

**Found by** a model's review of the journal and the documents.

Each test was run with other seeds of the simulated cluster. [Test changes](test-changes.md#tests-that-depended-on-their-seed) has the bounds before and after.

| Test | Failed | Cause | Then |
|---|---|---|---|
| `TestSilentRegionOfBridgesBlocksNoAnnounce` | 2 of 8 | the product | 12 of 12 pass |
| `TestSplitCostsNoLookupOfAReachableRegion` | 2 of 16 | the product, and one seed without a second region | that seed has its own test |
| `TestProviderOfALaggingServerHidesIDsOnceTheStatusSaysNewOnly` | 1 of 8 | its set-up | 12 of 12 pass |
| `TestBusyServersGetEachEntryAboutOnce` | 3 of 40 | its mock server | 40 of 40 pass, in 9.95 to 11.8 s against 12.5 s |
| `TestBulkAnnounceKeepsTheQueueOfAVerySlowLinkShort` | 5 of 40 | a percentile at the edge of the start | 40 of 40 pass, with at most 111 ms against 150 ms |
| `TestRestartWithBareMajority` | 9 of 400 | a split vote | the limit allows for it |
| `TestJitterIsNotTakenForAQueue` | 4 of 40 | one sample of a random rate | the mean of 8 seeds |
| `TestFailingLookupCostsAFewCalmOnes` | 4 of 8; later 2 of 50 | its count; one sample of a random cost | the mean of 4 seeds |

**The silent region.** After a timeout, a provider drew its next bridges from the whole keyspace, and could draw the silent region until the call ended. It now draws them from the other half.

**The split.** A reader refused 219 of 370 lookups of a reachable region. A lookup had started after the probes of [bug 88](bug-88-split-refused-reachable-records.md) were sent, so their prompt replies did not count for its silence. The reader took that for an overload, and sent no probe for a request timeout. A prompt probe now explains every silence that awaits it. `TestSilenceThatBeginsAfterPromptProbesCostsNoLookup` has the seed.

**The lagging server.** The set-up waited until the first server of a list had the policy, and needed another that did not. It now waits for any server.

**The busy servers.** The mock reported a write's own 250 ms as a wait before the handler. A server assumes that later writes wait as long, so an idle one refused reservations: one idled 17 times for up to 470 ms. The write now takes that time on the disk.

**The slow link.** The initial window of 256 KiB queues for up to 2.4 s at 125 kB/s. About 5% of all messages are sent meanwhile, so the 95th percentile fell on either side. The trace also showed that a server's baseline can absorb the provider's own queue after 40 s. A probe on an empty link prevented that, but cost 5% of the rate and changed no failing percentile, so it was not kept.

**The bare majority.** In each slow run the new leader skipped a term: both survivors had campaigned at once.

**The jitter.** The window follows random delays, and the rate was 0.80 to 2.07 MB/s, with a median of 1.26.

**The failing lookup.** The test counted every `Relay` of the reader, including those of heartbeats and of requests for seeds. It also counted a lookup's relayed attempt three times, where [its figures](admission.md) say twice. The corrected count depends on which dead servers the reader draws: with dead replicas, a new reader sent up to 3.77 times the requests of a calm lookup, against a limit of 3.75, and usually about 3.3.

**What is left.** All of `lab/simulation` was then run with seeds 2 and 3, which failed five more tests. They are unchanged, and pass with their own seed. None gave a wrong answer or lost a record, and other seeds would probably show more.

| Test | Failed | Cause |
|---|---|---|
| `TestBrokenLinksCostNoAnswerAndNoLease` | 4 of 24 | The product. A server that is cut off from every coordinator spends 2 of a call's 4 relayed attempts on [other coordinators](bug-75-leader-cut-from-servers.md), and its lease lapses if the other 2 meet cut links. With one such attempt a call, 3 of 48 seeds still failed, so that change was not kept. |
| `TestGracefulStopOfAWholeReplicaSetLosesNothing` | 3 of 24 | The product. After 20 of 44 servers stop at once, a client asks the stopped contacts near the key, one at a time and with growing delays, and reaches no running one within 10 s. The lookup is `UNAVAILABLE`; in the traced run the next one was `FOUND`. |
| `TestNewKeyspaceIsFilledWithinOneIntervalOverSlowLinks` | 2 of 24 | The fill begins 10 to 15 s after the step and takes about its interval of 60 s, against a limit of 75 s. That delay was not traced. |
| `TestStandInsSendOnlyTheRecordsThatOthersLack` | 2 of 16 | Up to 84 records against 80; not traced. |
| `TestCopyFromANearlyEmptySourceListsNoRecords` | 1 of 16 | 123 records were listed instead of 0; not traced. |

- A rolling restart misses its target of 1% of the stored bytes. It now sends [3.6%](restart-bytes.md#after-the-fixes-of-losses), and `TestBytesMoved` fails from 4%. That test takes minutes, so it needs its flag.
- `flash-crowd.json`, which needs 8 idle cores, and `test/e2e` on 2 cores were not examined.
