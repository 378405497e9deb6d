# Are the changed fault tests as strict as before?

Each section says who judged its changes; all were models. The first three sections are reviews of the history, newest first. The others follow in the order of their writing, and describe the tests of that time.

## Commits 77a199e to a7a2b1e

The verdicts come from the diffs and from simulator and unit tests. No scenario or end-to-end test was run for them. No rule of `lab/checker` and no pattern of `test/mutation` changed.

| Change | Commit | As strict? |
|---|---|---|
| `scale-production.json`: records first, then the migration; 17 minutes instead of 11 | 6d86cdb, 68ffa85 | **No**; an easier scenario, and the one that failed is now `scale-overload.json` |
| `scale-production.json`: `request_timeout` is 5 s instead of the default 3 s | f08c2e9 | **No** |
| `TestUnconfirmedRecordInterruptsPacedRenewal` waits 17/16 of the interval | a40eba5 | Yes; the old limit was wrong |
| `scale-wide.json` | 68ffa85 | Yes at 40,000 lookups/s, which still last 60 s. Ingest is faster and `ready_timeout` is halved. 80,000/s or more still last 20 s, now up to 120,000/s, and 20 s instead of 30 s follow them. |
| `scale.json` has the round trips of six regions | 38fe109 | Stricter. The new `scale-light.json` has a quarter of its lookups and does not stand for it. |
| `announce.json`: `duration` is 30 s instead of 15 s | c7bea97 | Yes; it sets the windows before and after the announce, not the one under load |
| `capacity.json` has one more stage; `lookup-20000.json` a new description | | Yes |
| `TestShardGrantsNothingWithoutAQuorum` expects one redirect before the failure | cfb457d | Yes; neither call may get a grant |
| `TestNoGrantWhileRemovalIsProposed`, `TestFollowerSignsOnlyAppliedState`, `FuzzRelayReply` | 0e42c6d | Yes; the same conditions on the new types |
| `TestIDBeyondItsKeyQuotaDoesNotBlockOtherIDs` | d6710d3 | Stricter: 10 full keys, every result, and an exact count of requests |
| `TestOnlyTheNearestReplicasSendPages` | d8cb050 | Yes for the new rule, with exact counts for near and far replicas. It now makes 30 lookups first, so a reader with few samples is not covered. |
| `TestReplyForKeyWith30000ProvidersIsOnePage`: 160 to 200 B a record instead of 200 to 300 B | 1f8cb7e | Stricter; the format shrank, and a second page still fails |
| The staged scenario of `lab/kaddht`: 2 providers of 1,000 ids instead of 1 of 2,000 | c7bea97 | The same assertions, with half the ids for the compared system |
| The wire round trip zeroes a salt that is not encoded | 1f8cb7e | Yes |
| Added seeds, cases and renamed helpers in `record`, `schema`, `routing`, `transport`, `stages` and `footprint_test.go` | several | Yes |

### scale-production.json

The workload, the timing and a timer of a failing fault test were changed. The test was not wrong: it was an overload that the product does not ride out, and `catch-up-at-size.md` says so. `scale-overload.json` equals the former file but for its name and description, so nothing is lost as long as both results are reported.

The new timeline meets the letter of the requirement: 1,800 servers and 18,200 clients, 60 million records from skewed providers, 1,200 lookups/s, 30% churn an hour, both cutovers and a step back, one split, and the loss of 5% of the machines. The requirement asks for "the real load per server", not for a first announce during the migration. The new `turnover` group writes 775 records/s, or 17 copies/s for each server in two keyspaces, which is the production rate. In one respect it is harder: the upgrades and the split now meet full stores.

| | Former | Present | No longer tested |
|---|---|---|---|
| Writes during the first upgrades and the split | 199,000 records/s | about 820 records/s | Catch-up while all pairs of stores differ |
| From 80% upgraded to the split | 90 s | 180 s | A split during preloads and catch-up. The gap was widened to let preloads end. |
| From 99% upgraded to the power loss | 120 s | 180 s | Likewise. "At peak load" holds only in that the load is constant by then. |
| From the step back to the end | 120 s | 90 s | |
| Request timeout | 3 s | 5 s | The shipped default. The lookup timeout stays 10 s. |

A pass of the new file therefore shows neither that the former failure is fixed nor that the default timeout works on those machines. Report it with its 5 s timeout, and beside the missed target of `scale-overload.json`.

### The paced renewal

A cursor skips the pages that are due within a sixteenth of the interval after their announce, and `rotation.go` did not change. The first renewal may therefore take 17/16 of the interval, and the old limit held only for some random cursor positions. Here it starts after 286 s of an interval of 275 s. The limit is that of a precondition, and the assertion and its 15 s are unchanged.

### A test that was too weak

`TestCachedSummariesFollowEveryChange` reads after every change, and the interleaving test has no expiry. Both missed a fault of the in-place summaries, which added a new entry from its lease alone. If the entry expired and a new lease covered its serial before the next read, the summary had a record that the store lacked, or had one twice. A copy could then find equal digests and skip the record. 19a7be0 fixes it and adds a test. A temporary random test with up to 24 changes between reads, from one or four goroutines, failed for 4 of 240 seeds before the fix and for none after.

## Commits 0492ee1 to 67aabd6

The verdicts come from the diffs, the checker's tests and single simulator tests. No scenario or end-to-end test was run for them.

| Change | Commit | As strict? |
|---|---|---|
| Checker: `STORED` under a stale policy is counted apart | ed1466c | **No**; unavoidable, and narrowed here |
| "Live" means listed | 940b74d | **No**; a stated limit, with the checker unchanged |
| Checker: step-back commands have ids | ed1466c | Stricter |
| Checker: the dwell after a long split | ed1466c | Stricter forward, the same back |
| Checker: a restart ends a pause | e6051eb | Yes |
| Runner: a downgrading server is upgraded until it stops | ed1466c | Yes; the old value was wrong |
| `TestRenewalCannotFenceServer` removed; renewal cases moved to `Extend` | 8fda1e3, 23c3da3 | No; strict again here |
| `TestSessionWithFaultyServerEnds` replaced | b0602f8 | Yes |
| `TestCatchUpUnderWritesMovesOnlyTheDifference` changed after it failed | 353c167 | No; the byte limit is restored here |
| Runs on several machines | 13e1c24 | A new mode that checks less |
| Unit tests that followed a product change | several | Yes, with the exceptions below |

### STORED under a stale policy

The argument in `checker.md` is sound. A provider and its replicas that hear nothing cannot tell an outage of the coordinators from a step that they missed, and the write grace G requires a confirmation in the first case. Its two rejected options do break promise 6 and the write grace. There is a third: call a policy installed only L + G after it is issued, when no server can acknowledge under its predecessor. That keeps the letter of promise 1 by definition and changes no answer. It also delays each step by an hour, or by 23 s in a development network, where a step must follow its gate within 15 s. So the product cannot keep the letter and the rest of the initial design.

The argument depends on G, since H includes G and no more. The rule did not: it excused a stale confirmation however long after the step, so a server that ignored the write grace would have passed. It now applies only until G after the successor is installed, plus 5% of L + G for clock drift ("STORED after the write grace" in `stale_policy_test.go`). The record stays owed to every reader, and the case is not a success.

### "Live" means listed

This weakens promise 1 for records that were never reported `STORED`. The arithmetic for a closer server that is down holds: with d such servers, at least 3 - d holders are in the set and at most 2 - d others may stay silent. A holder that has just started cannot be waited for by any design. What remains is the time from a closer server's return to the handoff. `TestRecordOnAHolderOutsideTheReplicaSet` bounds it by 2 L and asserts nothing within it. The runner still plants only on listed replicas, so clean seeds say nothing about this case. The checker still uses the promise's own definition.

### The other checker rules

- **Step-back commands.** Three events used to excuse every step back until the next forward step. Each command now excuses one. A command that is unacknowledged when a step with another reason happens stays available for a second step; the history cannot show which step it caused.
- **Long splits.** Countable adoption must meet the gate throughout the dwell, and the test's boundary moved by exactly one dwell time. A step back still needs one instant only, as it does for true adoption. `lacksNewMembers` is as wide as the first review found it.
- **A restart ends a pause.** The runner does resume a node that it restarts. An active peer has fewer excuses than a paused one: it can learn a policy and counts as a member.
- **Downgrades.** The server reports the new software in its v1 renewals until it stops, so the census counts it as upgraded. The change moves the reference value to that, in both directions, and no tolerance changed.

### Removed and replaced tests

- **Reconcile by a non-member.** The removed test and the renewal cases of `TestServersRefuseInvalidWrites` were the only ones in which a non-member sent `Reconcile`. Afterwards nothing tested that a client can neither list records nor fence a server. `TestClientCannotReconcile` does.
- **Faulty sources.** `TestFaultySourcesCannotStallCatchUp` has four faults instead of two, bounds the requests, and also requires every record.
- **`TestUnconfirmedRecordIsRetriedWithoutTheCatalog`** uses the production lifetime, because paced renewal would start within the test. In exchange it forbids any renewal.
- **Catch-up under writes** failed at ea37db0, and passed unchanged after 498ade6. It then began to count every entry that a returning server adds, not the net gain. That is looser but right, since a server that rejoins first holds more keys for a while. Its limit of 3 MiB was also made to grow with that count. No run needed this (2.8 MB when it failed, 1.8 MB now), so the limit is 3 MiB again.
- **`TestOldProviderRenewsWithoutResendingItsClaims`** waits until the provider has the policy. One that announces earlier now resends its claims once, which the fix of the audit requires. The test bounds a cost, not an answer.
- **Forged leases** keep a signed expiry in half of the cases, so the checker's address rule is exercised too.
- **Transport.** A proof is no longer bound to a server or a token, so those two cases became "another session" and "another network". Amplification is tested for more call types; a reply in one round trip is required only up to one flight. Nothing tested that only writes may use the replayable flight, and the server did not enforce it (below).
- **Routing.** The replacement thresholds follow the new rule, on both sides. "The table doubles over time" became "at least 128 entries at once". The assertion on sparse buckets went with that function; the loop over every bucket remains.
- The scheme vectors moved to `schemetest`, IPv6 to `TestAddressFamilies`, and local calls to the event loop's tests. `lookup.json` gained load. `lookup-20000.json`, a benchmark, joins its servers over 5 minutes instead of 3.

### Runs on several machines

They record no signed leases and no provider traffic, keep one content id per privacy probe, and give a warning for an incomplete warm-up. Background records are counted but never looked up. Such a run does not test pacing or the rule against unsigned expiries, and does not replace a run on one machine.

### Defects that no test had found

All four are fixed, and each test failed before its fix.

| Defect | Test |
|---|---|
| The caller chose whether a request might run before address validation. A heartbeat could claim any subnet, which defeats the census's cap. | `TestOnlyReplayableRequestsRunBeforeAddressValidation` |
| Holders accepted signatures with a small-order component and readers did not. Only the signer can make one. | `TestReadersAcceptTheSignaturesThatHoldersAccept` |
| After 64 withdrawals and announces of one id, its key quota refused every batch that had it, and the other ids stayed missing. | `TestIDBeyondItsKeyQuotaDoesNotBlockOtherIDs` |
| One faulty server could copy an old provider's claims to wrong v2 positions. The blind audit then matched, the records were never converted, and new readers got `NOT_FOUND` once v2 was complete. | `TestMisplacedClaimsDoNotPassAnAudit` |

The simulator's stores have no quotas unless a test sets them, so no seed exercises the default ones.

## Commits up to 2e9df24

No scenario or end-to-end test was run for this entry, so the times under faults.json are computed from the files.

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

### faults.json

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

### The checker

Each change turns a violation into something else, so none is as strict. None excuses `NOT_FOUND` for a record within its confirmed expiry.

- **`isRejoining`** excuses a miss by a reader on the holders' own side, for one lease after the heal, if the record is unconfirmed. Its test covers both sides of each bound. It does not check that the holders were removed: it also applies when no side had a majority, or during a suspected-split hold, which should prevent the miss. The older exception has the same gap. Only `TestRecordWhoseThreeHoldersAreCutOffIsHeld` tests the hold.
- **`stale_policy.go`** no longer applies promises 4 and 6 to a peer with no path to the newer policy. The indistinguishability argument in `checker.md` holds while the data path must work without coordinators. These cases are tallied and are not successes. An empty answer to an old reader, a refused new reader and a multihash in v2 are still violations.
- **The step back below F+3** is a correct rule that the checker lacked. But `lacksNewMembers` accepts one instant within the census delay, and omits servers that are cut off. The governor needs three readings and counts suspected servers as upgraded. A wrong step back during a short split that leaves under F+3 v2 servers with the majority would pass. `TestSplitCausesNoStep` tests splits on the governor alone.
- **`long_split.go`** excuses a step only if the adoption of the peers not cut off for L + G justifies it. It too accepts any one instant, so for such a step the dwell is unchecked.

### Planting

Promise 1 counts the 20 closest *live* servers. Two seeds gave `NOT_FOUND` for a record that met it, and the runner was changed instead of the product. No longer tested: a holder that is live but unlisted, or displaced by dead servers that are still listed. This is a second departure from the promise, now in the README's limits, and a clean batch of seeds does not cover it. Records reported `STORED` are unaffected. The checker is unchanged, and still reports the case if a real announce produces it. A record that cannot be planted gives only a warning, though `three-holders.json` would then miss its targets.

### End-to-end tests

- **Replacement.** The same records, readers, timeout and exact provider are required at the first attempt. Overlap adds load, and leaves repair less time between batches.
- **Paused holders.** A correct `FOUND` must be accepted, and `NOT_FOUND` still fails. But one copy outside the replica set made the whole test vacuous. It now pauses every server that has the entry, and accepts `FOUND` only if a running server has one. This edit is compiled, but has not been run.

### Unit tests

- **Write errors.** The `EIO` pass keeps the former assertion. The `ENOSPC` pass accepted success after a failure of any operation, so a `Put` that ignored its own failed log write could pass once the next flush had saved the batch. The test now simulates a crash straight after the first `Put` that succeeds after the failure.
- **Elections.** The product's rule changed: a gap over 8 s, with development timers, restarts the dwell. So the 60 s expectation was wrong. The exact comparison of `elapsed_seconds` remains, and `TestLongGapBetweenValidReadingsRestartsTheDwell` covers a 20 s gap. The boundary itself is untested. The same commit shortened the blackout in `TestEmptyCensusAfterABlackoutCausesNoStep` from 10 s to 5 s. That is right, since a restarted dwell would otherwise hide the guard under test.

## The preload's tests

The preload was deleted (`absence-without-copies.md`). `TestServersDownloadLargeStoresBeforeTheyJoin` checked the download as a means, and one absent lookup after the joins. `TestAbsenceNeedsNoCopyWhileServersJoin` replaces it, and requires every lookup during 30 joins to be definite while no copy ends. `TestServerJoinsIfNoSourceAnswersItsPreload` is replaced by `TestUpgradedServersAreListedAtOnceAndAbsenceNeedsNoCopy`, in which no source answers either. The mutation of settled acknowledgements moved to `internal/quorum` with the rule.

## Signed configuration and the status page

- `TestMembersPerSubnetAreLimited` now raises its mock server's disk counter after the first grant, as a real server does. Without that, its move to another port looks like a second server with the key.
- `TestStatusShowsARenewalThatIsTooSlow` sets the long request timeout on its provider, since simulated nodes no longer share one configuration.
- The deployment guide's test no longer excuses the client with the first network file once the new coordinator has started.
- Tests of `declare-crashed`, `waive` and `waive-provider` pass `--yes`. The page's tests keep their patterns, in a tab that stays open.

## Fixes of losses, leaks and figures after b332a17

Each change was read by a checker who wrote none of them. Changes of names, signatures and formatting are omitted.

| Change | Commit | As strict? |
|---|---|---|
| `faults.json` and `scale-overload.json` gained `resume_v1_writes` | b124d86 | Another workload; both are restored |
| A hold in the checker's report tests | d7a0a25 | Stricter: a hold alone now excuses nothing |
| Tests of unmapping deleted; GC percent; speedup in ids | 228782a | Yes: the code is gone, and the others assert more |
| `TestChurnThresholds`: 4 to 5 losses of 30 servers, 158 to 347 of 60,000 | 182cbb4 | **No**, and needed |
| `isTransient` in the test of write errors | 38b0feb | Yes: the same for `EIO` and `ENOSPC`, which it injects |
| An old provider's renewal | 6e368ff | Yes: no claim is resent, and a lost record costs a tenth of the catalog per recipient, as before |
| One write and two checks; a lying first bridge; repeated entries | 6e368ff | Yes: bridges no longer write. Two lying bridges are tested instead of one |
| The blind audit | 6e368ff | Yes: the same body, as `TestMisplacedClaimsDoNotPassARenewal` |
| `TestUnconfirmedDelegatedBatchDoesNotBlockLaterBatches` deleted | 6e368ff | **No**; strict again here |
| The mutation "bridged writes" | 6e368ff | Yes: all bridges misplace a record, and the checker must report the same rule |
| Provide calls: 200 instead of 503 and 422 | 7834365 | Yes, for the new rule: exact counts, and no lifetime for an unconfirmed record |
| The deployment guide's reader | 2f3ec84 | Stricter: it must also find the record after the replacement |
| `GetUpdate` is anonymous | 2f3ec84 | Yes: it is a read, and the list is still exact |
| Policies of a migration; the phase model; the checker's privacy rules | cdaf421, 4a0e9b5 | Stricter: exact lists, 7 more removed rules, and a sample that may fail before any policy |
| Half of the seeds resume v1 writes | cdaf421 | Yes: the event draws no random number, so the schedules are the same |
| `TestSingleAnnouncesShareALease`: up to 9 leases instead of 1 | 06c5f99 | **No**, and needed |
| A signature with a small-order component | a8300ea | Stricter: single and batch checks must agree |
| The rollout waits for the policy named new-only | 4a0e9b5 | Stricter |
| Operator tests use `network set` instead of edited files | 040a15e | Yes: the same values and assertions |

- **The scenarios.** Without the command, `faults.json` steps back with v1 writes stopped, which the checker judges: 0 violations in 32,736 simulated lookups, and all targets met. It then no longer covers a return to two required keyspaces; `resume-v1-writes.json` and `scale-production.json` do. The latter also lost its `request_timeout` of 5 s, which makes it stricter.
- **Churn thresholds.** The former ones took ordinary churn for a split. A split of under 0.6% of 60,000 servers is now noticed only per region. `TestChurnIsNoSplit` requires that for 20 and 4 replicas of one key, and for 3 up to `churn_rate`; above that rate 3 replicas are no longer enough. It bounds the *mean* share of held keys, and single readings exceed 0.05%.
- **The deleted batch test** showed that an unavailable region costs an old provider no other record. Its successor silences bridges, not holders. `TestSilentRegionOfHoldersBlocksNoOtherRecordOfAnOldProvider` now checks every id, with real writes.
- **Shared leases.** A new id needs a new lease to rank above stopped providers. The test still bounds the leases, for ten times the announces.

Nine fixes were removed one at a time, and a test failed for each: the agreement of three bridges, the sample, the command that resumes v1 writes, the policy check, the watermark, the retained expiry, overdue pages first, the churn meter with its headroom, and fresh leases.

The checker's own change of the sample altered three expectations, which nobody else has judged. A miss now settles at its expiry, so `TestUnconfirmedRecordOfDepartedProviderOnlyDelaysTheMark` waits two repair intervals longer and requires a delay of a lifetime instead of an interval, the modelled abandoned record disappears, and the alert's test expects it after 50 hours instead of 27.

## Overload, relays, late copies and configuration after b332a17

A reviewer who wrote none of these changes read them, up to 4bfefad. Changes of names and signatures are omitted. No end-to-end test was run for the verdicts.

| Change | As strict? |
|---|---|
| `TestLookupIsDefiniteWhenItsOnlyRecordExpires` warms its reader up on the slow links | Yes. The assertions are the same, and it fails if answers from before the expiry count. |
| `TestOverloadedLoopRefusesLookupsAndRecovers` presets the pending count and expects `ErrQueueFull` | Yes for the limit and the release of slots, and stricter afterwards. Only 8 lookups really wait. |
| `TestRetransmitTimeout`: 8 times the base after 2 timeouts | **No**: exact for the new rule, but nothing checked the old one, which authenticated calls keep. Strict again here. |
| The two tests of the preload deleted | Yes. The mechanism is gone, and their successors judge every lookup while no copy ends. |
| The trace test also cuts a replica's relayed calls | Yes. A relay would keep the lease that the test needs to expire. |
| `expectHolders` ignores retained records | **No**, and needed. Nothing checked their bound: `TestRetainedRecordsAreAtMostTwiceTheOthers` does now. |
| `TestRepairTrafficUnderChurn` runs one repair interval longer | That part is stricter, since it counts more bytes. **But** its divisor silently came to include retained records. Strict again here: 0.90 of a limit of 1.5. |
| `TestSIGTERMHandsRecordsOffBeforeTheProcessExits` waits for the copies after the exit | **No**, and needed. Nothing checked the rule that replaced it: `TestGracefulStopPassesOnWhatTheOthersLack` does now. |
| `TestRecordsOutliveTheirHoldersUntilExpiry` waits for its 20 copies | **No**, and needed. `TestCopyDelayFollowsTheCoveringReplicas` bounds the delay. |
| `TestOnlyReadsAreAnonymous` lists `GetServers`, `GetHealth`, `Ping` and `Relay` | **No**: a `Relay` is no read, and its address check had no test. `TestAnonymousRelayNeedsAValidatedAddress` is new. |
| The summary queue's test deleted | Yes: `TestWindowStartsTasksInOrderWithinItsLimit` covers the same order, and more. |
| Undecodable requests are `FailureUnsupported`; the caller's queue delay is not compared | Yes, with two more cases |
| The mutations of settled acknowledgements, repair and bridged reads | Yes: each removes the same mechanism in its new place |
| `TestMembersPerSubnetAreLimited` raises the disk counter | Yes; the mock was wrong |
| `TestStatusShowsARenewalThatIsTooSlow` | Yes; only the provider's timeout matters |
| `--yes` in the operator's tests | Stricter: the refusal without it is tested too |
| The page's tests in an open tab | Yes: the checks of the console and of missing values remain, and more texts are escaped |
| Seeds with cut links and overload | The old draws are unchanged, and violations are judged as before. In the quarter with an overload, low availability is judged only for lookups of the last 6 s: **no** for that list, which fails no run. |
| `scale-production.json` has the default `request_timeout` and resumes v1 writes | Stricter; the command keeps the former workload |
| `write-overload.json` lasts 4 minutes instead of 3 | Stricter. It passes with 3 too, where the lookups end before the writes. |
| `TestOldProviderCostsAboutAsMuchAsANewOne` restarts both clients on the slow links | Yes; the limits are the same, and both now start cold |

The two new simulator tests fail once their rule is removed. The review itself changed only two calls in `TestForecastNeedsTwoRecentKeys`, for a new argument.

## The remaining edits, up to the protocol freeze

The third [promise checker](promise-check.md) wrote none of these. "Fails" means that the test was run with that change to the code.

| Change | Commit | As strict? |
|---|---|---|
| The checker keeps the holders that stop at the instant of their list | 019e529 | Yes. It judges that crash as it would one a nanosecond later. The count that repair must reach is unchanged, and a survivor, a kept disk or a later confirmation still gives a violation. Its cases fail without the change, and with a window of 1 s. |
| The departed provider's record delays the mark by a lifetime, within two more repair intervals | a14c017 | Yes. The lower bound rose from 22/48 of a lifetime to a whole one, which leaves a narrower window. It fails with the former rule. |
| The modelled abandoned record disappears | a14c017 | Yes, for the new rule, with the same assertions. The model no longer has an overdue miss; `TestProviderThatRenewsLateInV1AloneBlocksTheMark` does, and fails with the former rule. |
| The alert's test reads at 50 hours instead of 27 | a14c017 | Yes, with the same margin of an hour. The warning itself comes 23 hours later. |
| The review's restorations | dc20643 | Stricter. Its four new checks fail without the address check, the authenticated backoff, the bound on retained records and the handoff. The divisor of the repair cost can only shrink. |
| `TestForecastNeedsTwoRecentKeys` passes an empty `ServerThreshold` | 30e509a | Yes; the samples and assertions are the same |
| One comparison engine | 5054678 | Yes. The invalid scenario gains a stage, since one without stages is now valid, and must name the same fields. The rest are new names. |
| `waive-provider` needs `--yes` | bb4845e | Stricter: both previews, and that the refused command waives nobody |
| The quorum model's `toggleListing` and `isAbsenceProven`; a lock in the test of another packet format | af95aa9, 3e31ade | Yes; the same steps and assertions |
| `TestOldProviderRenewsWithoutResendingItsClaims` restarts its provider only after the successors have copied | 5c55047 | **No**, and needed: in the former order the provider sends 738 claims instead of none. Nothing bounded that. `TestRenewalAfterACrashResendsOnlyTheLostCopies` does now: 756 claims for 835 lost copies. |

## The proposed checker fix for seed 6876

A model that wrote neither the diagnosis nor `3a052a4` **rejected** that commit, which dates a holder's loss from an active fault instead of a healed one.

- It misses the cause. The earlier partition never separated that reader from the holders; the checker took a reader on no side for cut off. The false report would remain while both partitions are active.
- It leaves that rule, which can excuse a real miss.
- The violating half of its boundary case is no violation: the confirmation there has expired, and all holders of the unconfirmed renewal are cut off.

Correcting the reader's side makes the checker stricter and the seed pass. [That change](unlisted-holders.md) also has three narrower demands, which nobody but their author has judged.

## Relayed attempts of a failing lookup

`TestDeadReplicasAreTriedThroughOneRelayEach` counted every `Relay` of the client as the lookup's. Once the warm-up's length changed, a periodic table refresh fell into the lookup, and its `GetSeeds` tried 4 relays for each of the 3 crashed coordinators: 25 attempts against a limit of 15. The test now omits attempts whose target is a coordinator, which no lookup calls. Its limit, faults and seed are the same. Nobody but its author has judged this.

## Clients that have never had a link

The runner's true adoption counted a client from its start, even if it had an empty disk and `cut_links` separated it from every coordinator. Such a client exchanges no packet with the network, so no census can count it, and seeds 14349 and 18658 reported `gate_not_met`. It now counts from its first link. That follows from the lab's link model and not from anything that the product does, so a client that could bootstrap and does not is still counted. It applies to both versions. `TestClientCountsTowardAdoptionFromItsFirstLink` has the boundary. Only its author has judged this change.

## The overload scenario after capacity rose

Reading F+1 replicas for a provider raised the capacity in `simulated-overload.json` from about 160 to 300 lookups/s, so `TestOverloadCostsOnlyTheExcess` failed its own precondition of 2.5 times the capacity. The burst is now 850/s instead of 550, and the ramp's steps 40/s instead of 30, so that it passes the new capacity. `TestForecastNeedsTwoRecentKeys` went with the forecast; both `TestThresholdOfOneServer` tests remain.

## Two false reports of the checker

Only their author has judged these. Each has a boundary case in `rules_test.go`.

| Seed | Before | Now |
|---|---|---|
| 32895, `under_replicated` | A write that the checker accepted under a stale policy, in v2 alone, was then owed holders in v1. No step copies records. | It is owed where that policy required it. What readers are owed is unchanged. |
| 33031, `record_lost` | A reader counted as bootstrapped after its disk was wiped, and after an aborted lookup that sent nothing. | Neither counts. Its failures still count against availability. |

## Tests of copies and comparisons

Only their author has judged these.

- `TestComparisonOfStoresThatDifferEverywhereTakesFourBytesARecord` allowed 3 B a record, and now allows 4. It describes the format, and a short list now has each expiry: 3.7 B. [Copies under bulk writes](copies-under-bulk-writes.md) has what that byte saves.
- `TestCopySlowsToAQuarterForBusySources` delayed and timed truncated replies. A copy now has 16 ranges, whose last pages are not truncated, so it takes every reply of 256 records or more. Its limits are the same.
- `TestDecodeRejectsMalformedMessages` accepts a `Reconcile` that ends after its first extension, since there are now two.
- `TestBytesMoved` has its control as a run of its own, compares only the runs that were selected, and now also fails at 1% of the bytes. It checked only the records.

## The expired record of a faulty server

`expired_records` signed an expiry one lifetime before the server's own clock. With that clock a minute ahead, the record was valid and unexpired, readers returned it, and seeds 41534 and 49713 reported `provider_never_announced`. The expiry is now a fixed date. The former one was beyond every retention too, and the server still adds the stored records that have just expired. Only its author has judged this change.

## Independent verdicts on the changes from `4ce4dba` to `94599f8`

A model that wrote none of these judged them from their diffs. It ran only what a row says.

| Change | Verdict |
|---|---|
| `record_lost` ignores a reader that has sent no request (48d94bf, c975dc2) | **Rejected.** The excuse rests on the product's own request count, so it also covers a new reader that sends nothing with all links intact. The case "no request from a restarted reader" accepts that without a cut link. It must rest on the lab's link model, as adoption does. |
| Confirmed renewals; a reader on no side (b3c82f5) | Accepted: stricter. |
| A relayed reader on the holders' side; a holder seen just after an outage (b3c82f5) | Accepted: both are the stated exception, and `NOT_FOUND` for a confirmed record stays a violation. The second lasts a lease even if the holder is listed sooner. |
| Holders are owed where a stale policy required them | Accepted. Contrary to its entry, the loss of all holders there can now excuse a miss, as for any record. |
| A client counts from its first link | Accepted: independent of the product. |
| Relays to coordinators are not the lookup's | Accepted: same limit and seed. |
| The overload burst of 850/s | Accepted: same assertions and precondition. The offered load fell from about 3.75 to 3 times the capacity. |
| `TestCopyDelayFollowsTheCoveringReplicas` (f4bd660) | Accepted: both sides of the new boundary, with the same limits. |
| `TestCopySlowsToAQuarterForBusySources`, `TestDecodeRejectsMalformedMessages`, the fixed expiry of `expired_records` | Accepted: as strict. Only truncations that are valid messages are omitted. |
| `TestBytesMoved`, readiness of disconnected siblings | Accepted: stricter. |
| 4 B a record instead of 3; the GC percentages; a replayed command succeeds without effect | Accepted as deliberate changes of behaviour. The first is a weaker bound. |
| Tests of the forecast, of a source that pulls from a copier, and of the reservation limit | Accepted: their mechanisms are gone or have new tests. |
| `TestWritesPauseWhileTheyDelayOtherRequests` is deleted (3c1d36b) | Accepted: its mechanism is gone, and [lanes](lanes.md) measured no gain from pauses. |
| `bridged-throughput.json` is deleted (ab42d60) | Accepted: it hid no failure. One simulated run stored 16,384 of 16,384 ids. |

## Queued saves of the lab's clients (967c79b)

`scale.json` and the checker are unchanged, but the harness is not: the clients of one worker now save their policy and contacts one at a time. Every save is still written and fsynced, unless its client crashes while it waits. Servers, coordinators and catalogs do not wait. The reason and the runs are in [lookup-cpu.md](lookup-cpu.md#one-disk-for-18200-clients).

## Corrections of the checker after the independent verdicts

- The rejected rule is removed. The runner marks a lookup whose reader is a client that the lab's links have isolated since its disk was empty, the same flag as for adoption. Only those are left out of `record_lost`, and a new reader that sends nothing over intact links is a violation again.
- A stale policy now excuses only the repair in the keyspace that it skipped. A miss is judged as it was before c975dc2.

## Announces under a full key

`TestIDBeyondItsKeyQuotaDoesNotBlockOtherIDs` demanded `UNCONFIRMED` for an id with 64 entries, which is [bug 132](bug-132-restarts-fill-key-quota.md). Its assertions are unchanged, but run against refusals that name no stored claim, as an earlier release sends them. It then also demands `STORED` with the claims, and still 64 entries.

## The catalog check is not a write

`TestCrashedProviderAnnouncesOnlyWhatWasUnconfirmed` allows an idle restart 0 bytes of writes, as before. The check of [bug 66](bug-66-old-address.md) was a `Query`, which `observeWrites` did not count. It is now an `Extend` without leases, which stores nothing and is not counted either.

## Suspects in the write quorum

`TestDeclareCrashedEndsTheWaitForTwoThirdsOfTheServers` demanded `STORED` from 10 members beside 30 suspects, 2 L after their removal, which is [bug 10](bug-10-quorum-in-a-split.md). It now demands it L after a second `declare-crashed`, which gives up the suspects. Its bound for the removal, 5 L, is unchanged.

## A second key for expired records

One key signed every false record. `expired_records` has a valid claim under an expired lease, and `wrong_content` an unexpired lease for all serials. Together they are an authentic record, which readers returned in seed 1293. A trace showed servers copying those claims; the copy of the lease was inferred from the returned expiry. Expired records now have their own key, so each false record still fails exactly one check. Only its author has judged this change.

## Independent verdicts on 967c79b, af26b18 and 40c5e9e

The fourth [promise checker](promise-check.md) wrote none of these. It read their diffs and ran only the tests of `lab/checker`.

| Change | As strict? |
|---|---|
| `record_lost` ignores only isolated readers (af26b18) | Stricter than 48d94bf: the flag depends only on the runner's disks and links, and a silent reader with intact links is a violation again. |
| A stale policy excuses only repair (af26b18) | Stricter: misses are judged in every required keyspace again. |
| Queued saves of clients (967c79b) | **No.** The assertions are the same, but the disk load at a phase step is lighter. That is reasonable, since real clients do not share the coordinators' disk, but results before and after it are not comparable. |
| A second key for expired records (40c5e9e) | Yes. The checker is unchanged, and the record is still invalid only by its expiry. The former combination was authentic. |

## Reads of saturated servers

`TestSaturatedServersGetOnlyTheReadsThatFindEveryConfirmedRecord` demanded a partial list after at most 7 requests, which is [bug 24](bug-24-incomplete-found.md). `TestSaturatedServersGetOneReadEach` has the same workload, and demands a complete list after at most 21. Each bound is one more than the reads that its rule needs.

## Holders that can no longer arise

| Test | Before | Now |
|---|---|---|
| `TestRecordOnThreeHoldersIsHeldInAStaggeredSplit` | Three servers that were cut off one by one had to take a write, which must then not be `NOT_FOUND`. | They refuse it. `TestServersThatAreCutOffOneByOneTakeNoWrite` has the same cuts and a shorter one, and demands 0 holders, and `FOUND` after the heal. |
| `TestRecordOnThreeUnlistedServersIsNotReportedMissing` | The record was put into running unlisted servers 1 s after their start, and must not be `NOT_FOUND` at once. | `TestUnlistedServersTakeNoWrite` demands that they refuse that write. The record is instead on their disks at the start, and must be `FOUND` after 0.25, 1 and 1.5 s. For a while only the last was tested, because it was `NOT_FOUND` at 1 s. A lookup at the start is an expected failure. |
| The mutation "the present replicas of a gap" | The recovery model had to fail. | The displaced servers now include those replicas, except under an earlier release. `TestGapWithThreeRemovedSourcesNeedsEveryPossibleHolder` must fail instead, and the model must fail without the displaced servers. |

## Restored bounds

A reviewing model judged these laxer than their originals. [Another has judged the restorations](#verdicts-on-the-remaining-changes).

| Test | Eased | Now |
|---|---|---|
| A step in `test/census` | 2 minutes after the retention | 2 minutes |
| `v1_stopped_early` in a long split | excused | excused only with the step to new-only |
| `TestFailingLookupCostsAFewCalmOnes` | 3 and 3.75 calm lookups, and 20 other relays | also 3 and 4 with those relays |
| `TestServerWithASlowClockTakesAHandoff` | 6 holders at the exit | also 8 after 10 ms |
| `TestConditionalKeysNeedAllOfAuthorityButCoverage` | only a joiner | also a server without a gap, and a disk that is not accepted |
| `TestBusyServersGetEachEntryAboutOnce` | fails at 14.06 s | fails at 12.5 s, with a [corrected mock](#tests-that-depended-on-their-seed) |

## Packet format 2

For [bug 22](bug-22-stolen-server-key.md), and in the last row [bug 140](bug-140-secondary-address-stays-listed.md). A first contact takes two round trips instead of one, since the old bound demanded the unsafe handshake. The tests of amplification, tokens, corruption, wrong keys, tickets, nonces, proofs, seals and replays run in both formats; in format 1 their client is that of the release, without the upgrade bit.

| Test | Before | After |
|---|---|---|
| `TestFirstContactTakesTwoRoundTrips` | one flight, for two kinds of call | the initiation and one flight, for all three |
| `TestNoEphemeralKeyIsUsedTwice` | one key for the first contacts of 10 s | a new key on each side of each handshake |
| `TestNoncesAreUnique` | one key across restarts | the same in format 1, and each session's key in format 2 |
| `TestCorruptPacketsAreCounted` | no answer to a changed request | also to a changed initiation; in format 2, a changed session id gets exactly its reset, and runs no handler |
| `TestRelayCanNeitherReadNorChangeACall` | no answer to a changed request | none, or in format 2 a reset, and the handler does not run |
| `TestReplayedFirstFlightGetsFreshNonce`, and `TestServerAcceptsDocumentedRequests`, now `TestReleasedRequestsRunOnlyWhileTheLegacyFormatIsAllowed` | the only format | format 1 |
| The other tests of amplification, address validation, eviction, wrong keys and sealed calls | a first packet with a payload | the same assertions, in format 2 with a handshake first |
| `TestOmittedParametersTakeDefaultsInEveryEncoding` | a new network's values | the same, but `require_forward_secrecy` is false |
| `TestCallsToTheOwnerComeFromItsOwnAddress` | an expected failure that injected an added loop's request from another address | an added loop sends its peer no packet; `TestAddedLoopCallsItsServerWithoutASocket` shows it on a whole server |

## Independent verdicts up to 4d7ec40

A model that wrote none of these changes read them. Those of the holds are answered [below](#holds-until-expiry).

| Change | As strict? |
|---|---|
| `TestBytesMoved` | **No.** A rolling restart failed at 1% of the bytes, which is now an expected failure of bug 26. That had no upper bound, and hid a [rise from 2.1% to 3.6%](restart-bytes.md#after-the-fixes-of-losses). It now fails from 4%. |
| `TestLookupLearnsTheRemovalOfItsSilentReplicas` | **No, and unrecorded.** Three simultaneous crashes are now staggered by 1.5 renewal intervals. Keep the simultaneous case, with `UNAVAILABLE` and then `NOT_FOUND` after `declare-crashed`, and record both bounds. |
| `TestLossOfThirtyPercent`, `TestRecordsOutliveAllTheirHolders`, `TestUnavailableNamesItsCauseAndTheRemedy`, the scenario `cut-off-holders` | **No, and unrecorded.** The hold had to end unaided after `write_grace`; an operator now ends it. The old bound was unsafe (bug 2). Record both: `write_grace` before, and the horizon or L after `declare-crashed` now. |
| `TestSuspectsAreClearedAfterTheHorizon` | **No, and unrecorded.** The later end follows from bug 2, but the test watches only the view id and no longer asserts 10 suspects throughout. Assert that count while it waits. |
| `TestRecordOnThreeUnlistedServersIsNotReportedMissing` | **No.** `FOUND` is stricter, but the lookup moved from 1 s to 1.5 s because it was `NOT_FOUND` at 1 s, which the entry above omits. Keep the lookup at 1 s as an expected failure of an open bug, or close that window. |
| `TestDeclareCrashedEndsTheWaitForTwoThirdsOfTheServers` | A recorded replacement of an unsafe demand (bug 10). |
| `TestSaturatedServersGetOneReadEach` | A recorded replacement of an unsafe demand (bug 24): 21 requests for a complete list, instead of 7 for a partial one. |
| `TestFirstContactTakesTwoRoundTrips`, `TestNoEphemeralKeyIsUsedTwice` | [Recorded](#packet-format-2) replacements of unsafe demands (bug 22): one round trip before, and two now. |
| `TestAmplificationLimit`, `TestCorruptPacketsAreCounted`, `TestWrongKeyOrNetworkIsRejected`, `TestNoncesAreUnique`, the tests of proofs, seals and replays | Yes for format 2. They had stopped covering format 1, and the corruption test skipped changed session ids. [Both are restored](#packet-format-2). |
| `TestShrinkSessionsEndWithTheirView` | Unrecorded. It now holds the first request with `NeedsSource`, not the first of any kind. Its assertions are the same. |
| The coordinator's churn model | Unrecorded. Its bounds are the same, but it now assumes that a spread is confirmed in 500 ms. |
| `TestStaggeredLossOfThreeHoldersLosesNothing`, the case "address announced later", `IsNewNetwork` in the stored-format fixture | Yes. The first two keep a new mechanism or rule from masking the one under test: the case marks its list as partial, so that `outdated_address` does not apply. The third changes only the set-up. |
| The checker ignores a failed withdrawal | **Slightly laxer.** Before, a lease that was signed after any withdrawal was `outlived_withdrawal`; now only after one that succeeded. That is reasonable, since the caller got an error. |
| The test of bug 140 | It was an expected failure that injected a request which is no longer sent. Its replacement is [judged below](#successors-of-expected-failures). |
| `TestIDBeyondItsKeyQuotaDoesNotBlockOtherIDs`, `observeWrites`, the omitted `require_forward_secrecy`, the documented vectors, the format refusal, the evicted reply, the wire extensions | Yes. |
| Expected failures that became assertions (bugs 2, 3, 10, 11, 15, 22, 37, 60, 66, 125, 129, 132, 133, 137 to 139), and the recovery model without its excuse | Stricter. The tests of bugs 12, 24 and 30 left their files, and their successors are [judged below](#successors-of-expected-failures). |
| The restored bounds, the checker's three new rules and narrower excuses, the pacing of seeds, the mutations | Stricter, or as strict. |

## The script of bug 10

The script cut 13 of 22 servers off, required `STORED` as a step of its set-up, and showed the bug if that had fewer than 15 holders. Only 9 servers can answer, so with the fix the announce is `UNCONFIRMED`, and the script ends with a harness error.

`TestSplitOfMostServersConfirmsNoRecordOnTheRest` replaces it on real processes, with the same counts and the same 15 s for the announce. It pauses the 13 instead of dropping their packets, and waits for their removal instead of 8 s. It demands `UNCONFIRMED` on exactly the 9 others, `FOUND` meanwhile, and the script's control after the heal: `STORED` on at least 15. A model that tested renewal, and did not write it, judged it stricter than the script.

## Successors of expected failures

A model that wrote none of these compared each with the test that it replaced.

| Bug | Successor | As strict? |
|---|---|---|
| 12 | `TestDistantOldReaderProvesAbsenceWhileNoKeyspaceIsComplete` | Stricter: the same network, delay and outcome, and it also checks that no keyspace is complete. |
| 24 | `TestListIncludesAProviderOnThreeHolders` | Stricter: the saturated case has the same servers, holders and 20 ms, and the list must also not be partial. Only the reader's requests are delayed now, which are those that decide the order of its replies. Distant holders are a new case. |
| 30 | the cases "omitted" of `TestRuleBoundaries` | Stricter: the former history is among them, with the rule's name and both sides of the boundary. |
| 140 | `TestCallsToTheOwnerComeFromItsOwnAddress` | **Not alone.** It sets `Owner` itself, so it could not notice a node that does not. `TestAddedLoopCallsItsServerWithoutASocket` now fails then. With `TestRequestsFromItsOwnHostKeepNoServerListed`, they cover the former test. |

## Tests that depended on their seed

[Bug 26](bug-26-seed-dependent-tests.md) has the causes. A model that wrote none of these replacements judged them, and made the corrections in the last column.

| Test | Original | Replacement | As strict? |
|---|---|---|---|
| `TestBusyServersGetEachEntryAboutOnce` | 12.5 s; a write's duration counted as a wait | 12.5 s; the same rate, on the disk. It fails with twice the retry delay for older waiters. | Yes. The rate, the refusals and the limits are the same, and the mock reports a wait as a real server does. |
| `TestBulkAnnounceKeepsTheQueueOfAVerySlowLinkShort` | 150 ms for 95% of all messages | 150 ms for 99% of those after 4.2 s. It fails with three times the smallest window. | **No.** It ignored the start, so a larger initial window could pass. `TestInitialWindowDelaysFewMessagesOfAVerySlowLink` applies the original limit to all messages of seeds 1 to 16 together, and fails with an initial window of 320 KiB. Seed 1 alone now misses it, with 5.2% of its messages late, so the original assertion is an expected failure. |
| `TestJitterIsNotTakenForAQueue` | 1 MB/s with seed 1 | 1 MB/s for the mean of seeds 1 to 8, and half of it for each. It fails with a jitter estimate of at most 3 ms. | **No.** Most seeds could miss the limit, and seed 1 does, at 0.89 MB/s. Now 7 of the 8 must reach it too, which fails more often than one seed would once 5% of all seeds miss it. The original assertion is an expected failure. |
| `TestFailingLookupCostsAFewCalmOnes` | its limits with seed 1 | the same for the mean of seeds 1 to 4, and half a calm lookup more for each | **No.** Seed 1 had that margin too. It has none again. |
| `waitUntilReady` of the coordinator's tests | 2 s | 1 s more for each of up to two further terms | **No.** It excused terms that had a leader, and a split vote in every election. The tests are deterministic and pass within 2 s, so that is restored. `TestFewRestartsWithBareMajorityHaveASplitVote` allows 16 slow restarts in 200 seeds, and has 6. |

The tests of bugs 165 to 167 and 172 keep their limits and seed 1, and have gained seeds. `TestBytesMoved` passes its bound of 4% for a rolling restart.

## The provider's tests, with bugs 150 and 153

`TestFirstBridgedRenewalIsEven` expected every record in v2 within 67 s of the step, and now within 70 s: the interval of 60 s, and the sixth of it that bug 125 gives the conversions. Over 12 seeds the fill ended after 66.6 to 68.0 s without the fix of bug 153, and after 66.6 to 67.8 s with it. A model that tested renewal, and did not write it, judged the new bound justified, but found that the check of the peak covered only seconds 2 to 62. The same bound of 1.5 now also applies to 7 bins over the 70 s.

`TestFailingConversionStallsNoRenewalOfConvertedIDs` needs a stored id with no saved conversion. After the first fix of bug 178, it stored that id after one that bridges do not convert, which [another model has judged](#verdicts-on-the-remaining-changes). Such an id is now renewed, so the provider restarts with a backup from before the conversion. The assertions are unchanged.

`TestPolicyThatAnotherNetworkSavedIsIgnored` had two simulated networks with one network id. Since the fix of bug 181 the second has its own, as real networks do. [Another model has judged both](#verdicts-on-the-changes-since-213646b).

`TestFullKeyIsRenewedOnTheSurvivorsOfAnOutage` had 4 of 10 servers renew beyond G, which the fix of bug 2 forbids. It now has a G of five lifetimes, with the same faults and assertions, and still fails without the fix of bug 154. [Another model has judged it](#verdicts-on-the-remaining-changes).

`TestSurvivorsOfAnOutageRenewRecordsWithoutCoordinators` has a lifetime of 12 s instead of 40 s, and `TestSeededBatchViolatesNoPromise` allows no failure. Both are stricter.

## Holds until expiry

For [bug 2](bug-2-hold-ends-at-write-grace.md) and [bug 3](bug-3-staggered-splits.md), whose behavior the former bounds demanded.

| Test | Before | Now |
|---|---|---|
| `TestRecordsOutliveTheirHoldersUntilExpiry/crash` | `NOT_FOUND` within 30 s of the expiry | The same faults. No `FOUND` at the expiry, and `NOT_FOUND` within 30 s of H after the last removal, without an operator. A reviewing model judged that laxer, since H also closes every gap. So the case `declared crash` runs `declare-crashed` at the expiry, and keeps the former 30 s. The case `handoff` is unchanged. |
| `TestSuspectsAreClearedAfterTheHorizon` | 10 suspects until G, and none within 3 s | 10 suspects and no new view until H, and none within 3 epochs |
| `TestLossOfThirtyPercent`, `TestUnavailableNamesItsCauseAndTheRemedy`, `TestRecordsOutliveAllTheirHolders` | The hold ends unaided after G. | It ends L after `declare-crashed`, with the same assertions. Unaided it lasts at least H. |
| The scenarios `cut-off-holders`, `mass-loss`, `scale-overload` and `scale-production` | The same | `declare_crashed` L + G after the loss, with the same targets |
| `TestLookupLearnsTheRemovalOfItsSilentReplicas` | `NOT_FOUND` in one lookup after 3 simultaneous crashes | That lookup must name the hold, and `NOT_FOUND` follows L after `declare-crashed`. A second case has the former bound, with 1.5 renewal intervals after the first crash. |
| `TestHoldExcusesOnlyCoveredKeysAfterAnInjectedFault` | A hold excuses `UNAVAILABLE` for G. | For H. |
| The checker's cases of the stated exception | 3 holders cut off together | The same boundaries after a declared crash, since the miss is otherwise a violation. Three new cases test that rule. |
| `TestShrinkSessionsEndWithTheirView` | delays the first `Reconcile` | the first with `NeedsSource`, since a requested spread precedes it |
| `TestStaggeredLossOfThreeHoldersLosesNothing` | | The holders refuse requested spreads, which would hide a missing spread after the removal. |
| `TestRecordsAreRenewedOnEverySurvivorOfAnOutage` | 10, 3 and 1 survivors renew for two lifetimes, beyond G and also after a restart | They do so with a G of two lifetimes. `TestMinorityOfReplicasRenewsNothingAfterTheWriteGraceOrARestart` demands the opposite beyond G and after a restart. 14 survivors are unchanged, and 11 are added. |
| `TestRenewalOnServersThatAreCutOffOneByOneIsNotReportedMissing` | G of 20 s | G of two lifetimes, so that it still shows bug 3 |
| `TestChurnIsNoSplit` | no spreads | A spread is confirmed in 500 ms, an easier model with the same bounds. The manual `-full-soak` has 144 hours instead of 96, since the step to new-only waits a second horizon. |

A model that wrote none of these changes judged the other rows as strict. It noted that the checker's `isHoldOwed` ignores the prefix of a declaration.

## Verdicts on the remaining changes

A model that wrote none of these changes read them, and made the corrections in the last column. It ran the simulator's tests, but not the soak, the mutations or those on real processes.

| Change | As strict? |
|---|---|
| `TestJitterIsNotTakenForAQueue`: 7 of 8 seeds | **No**, since one seed could reach half of the rate. [The cause](bug-26-seed-dependent-tests.md) was in the product. Each of the 8 must now reach the original 1 MB/s, with no expected failure. |
| `TestInitialWindowDelaysFewMessagesOfAVerySlowLink`: 5% of 16 seeds together | **No.** Nothing bounded a single announce. Each now fails from 6%. The original 5% for each remains an expected failure of bug 26. |
| `TestRecordsAreRenewedOnEverySurvivorOfAnOutage` | **No**, and needed beyond G, where the opposite is tested on both sides of the majority. Its checks outlast G. But it skipped the restarted minorities, which must still serve their unexpired records. Those cases are back, with one check each. |
| `TestRenewalOnServersThatAreCutOffOneByOneIsNotReportedMissing` | **No.** The original case passes since the fix of bug 2, and was dropped instead of asserted. It now runs beside the expected failure. |
| The soak's timeout of 144 hours | Yes, for the new rule. The step takes 50.4 hours longer, and the margin fell from 22.7 to 20.3 hours. CI's form is unchanged. |
| `TestFailingConversionStallsNoRenewalOfConvertedIDs` | Yes. The added id could alone put the status at risk, so the test now also requires that the stored one lapses. |
| `TestFullKeyIsRenewedOnTheSurvivorsOfAnOutage` (fe63fc7) | Yes, but for the renewals beyond G that bug 2 forbids. G outlasts the withdrawal, so its check can still fail. |
| The restored bounds (318dc3b) | Stricter: the census step, `v1_stopped_early`, the relays of a failing lookup, the handoff and the conditional keys each gain an assertion or lose an allowance. |
| `TestServersThatAreCutOffOneByOneTakeNoWrite`, `TestUnlistedServersTakeNoWrite` | Stricter: the same faults, with exact counts instead of expected failures. |
| The mutation "the present replicas of a gap" | Yes: the same rule is removed, and a second mutation covers its successor. |
| The case `declared crash` | Yes: the original faults and bound, after one command. |

## Pending losses

For [bug 3](bug-3-staggered-splits.md) and [bug 28](bug-28-checker-excuses.md).

| Test | Before | Now |
|---|---|---|
| `TestAbsenceNeedsNoCopyAfterLosses`, `TestAbsenceNeedsNoCopyAfterLossesInAnotherRegion` | `NOT_FOUND` after 8 and 4 losses with every comparison stalled, which can hide a record on 3 of them | Pulls are stalled and pushes are served, with the same losses and bounds. `TestHoldersThatAreLostFarApartWithoutASpreadAreHeld` demands a hold where pushes fail too. |
| `TestChurnIsNoSplit` with `-full-soak` | a mean of under 0.05% of keys held, for holds of 1 h | For holds of 49 h, 0.35% at 30% crashes an hour, times the third power of the rate's ratio to that, and at least 0.05%. The run in CI keeps 0.05%. The model's servers now report views. |
| The checker's boundary of staggered losses | a violation within a lease | a violation whenever the record was stored before the first loss |
| Its boundary of the horizon | no violation beyond H | a violation until the record's expiry |
| `TestExcusedMissesAreCountedApart` | a record from before the losses | one from between them, since the former is now a violation |
| `TestThreeHoldersAreSuspectsAfterEveryOrderOfLossesAndSpreads` | | Its model also forgets losses, and has a second mutation. |

## The time for new-only in faults.json

The scenario lowered adoption 50 s after it had reached 98%, with a partition and crashes in between, and expected new-only before that. `e1c6e05` met this with 27 s to spare, by reporting new-only while cut-off providers could still send multihashes. Since the fix of bug 1 the step waits up to 1.05 (L + G + W + 2 L), here 24 s. On an idle machine it then came 26 and 29 s later in two runs, and too late in the third.

`197a095` moved the decline of adoption and the three later faults by 25 s. A model that did not write that change found it **not justified**, and restored the file:

- The original demands nothing unsafe. The former 23 s and the wait of 24 s fit into its 50 s, and two of the three runs reached new-only in time.
- It eased more than that bound. The stale disks came 81 s after the wiped ones instead of 56 s, beyond the record lifetime of 60 s, so no lease met both faults.

One simulated run of the original, with the code of `197a095`, had all four phases, with new-only after 47.2 s of the 50, and no violation in 32,909 lookups. But it **failed**: 12 of 10,685 absent lookups outside faults were `UNAVAILABLE`, where the target allows 10. The five examined met a hold with a single suspect, the symptom of [bug 208](bug-208-expired-losses-hold-keys.md). Both misses are listed under [bug 26](bug-26-seed-dependent-tests.md).

## Verdicts on the changes since 213646b

A model that wrote none of the changes up to `197a095` read them, and made the corrections in the last column. It ran the tests that it corrected, but not the full soak.

| Change | As strict? |
|---|---|
| `faults.json` | **No**, and [restored](#the-time-for-new-only-in-faultsjson). |
| `TestAbsenceNeedsNoCopyAfterLosses`, and `...InAnotherRegion` | **No**, but the originals demanded unsafe behavior. If an owed spread keeps no loss pending, both pass, and `TestHoldersThatAreLostFarApartWithoutASpreadAreHeld` gets `NOT_FOUND` for a record on 3 holders. Each now also runs its original faults, and must meet its original bounds after `declare-crashed`. |
| The bound of `-full-soak` | **No**, but needed. The former mean of 0.0071% for holds of 1 h is 0.35% for holds of 49 h, and shorter holds are bug 2. The bound is 1.7 times the measured mean, where the former was 7 times. Those for 15%, 45% and 60% have never been run. The last two rest on noticing 3 lost replicas at any rate, which the test demanded only up to `churn_rate`. It now demands that at every rate. |
| The checker, and its boundaries of staggered losses, the horizon and downgrades | Stricter. Each changed condition only adds violations. Both formerly excused cases are violations, and each boundary still has a case on either side. |
| `TestMissAfterAStaggeredSplitIsAViolation`, `TestExcusedMissesAreCountedApart` | Stricter, and yes. The history that the second excused is a violation in the first. |
| `TestThreeHoldersAreSuspectsAfterEveryOrderOfLossesAndSpreads` | Stricter. It stops once all holders are lost, but no later step can clear a suspect. |
| `TestHoldLastsInASplitWhoseListingQuorumHadAOneWayLink`, `TestOldProviderRenewsItsLatestIDWithoutBridges` | Stricter: the original cases and more, with no expected failure. |
| `TestDowngradeLeavesTheWriteQuorumThatSuspectsNeed` | **No.** It gained overdue servers, but lost the downgrade from 16 members to 15. `TestDowngradeThatLeavesExactlyTheWriteQuorumIsAccepted` restores it. |
| `TestOldWritesDoNotResumeWhileSuspectsPreventTheirConfirmation` | Stricter: the original case, and overdue servers. |
| `TestDowngradesThatFailInACoordinatorOutageCostNoConfirmation` | **No.** It has 16 downgrades instead of 6, and a G that outlasts them, but passed if they never ended. It now counts 16 failures. |
| `TestPinsThatAShellJoinedOnOneLineWithdrawNothing` | **No.** A line with `#` replaced the reported one. It now has both. |
| `TestReportOfAnOfflineHostKeepsItsRoutableAddresses` | The case of one removed address demanded bug 185 of a provide call, but still holds for the Go API. `TestSetProviderAddressesRemovesAnAddressAtOnce` restores it there. |
| `TestFailingConversionStallsNoRenewalOfConvertedIDs`, `TestPolicyThatAnotherNetworkSavedIsIgnored` | Yes. Only the set-ups differ. The first still requires that the id lapses, and the second has two network ids, as the manual requires. |
| The seed of `FuzzSavedState`, and the HTTP API's mock | Yes: one more field, and a renamed method. |

## Restarts after a declared crash

Seed 800082 declares 10 running, cut-off servers crashed. They then take an unconfirmed renewal, which is `NOT_FOUND` on the other side: the command gives such records up. The checker still reported a violation, because five holders restarted beyond the split after the command, and it dated their loss from the restart. For the comparison with a declaration alone, it now dates the loss of a holder that is still cut off from the cut. A new boundary case requires the violation if the declaration precedes the cut.

A model that did not write the change judged it as strict, from the diff. It newly excuses a miss only if the declaration came between the holders' cut and their later loss, which was already excused without a restart.

## Set-ups that depended on the machine's load

No assertion changed. The first three failed on starved cores; the others come from reading.

| Test | Before | After |
|---|---|---|
| `TestConcurrentCallersFindWhatIsProvided` | 20 lookups with the default timeout, which a slow peer sheds by design | a timeout of 1 minute, so they wait |
| Tests on the network of `nodetest` | a lease of 3 s, whose lapse made the coordinator rightly refuse a leave; a revision raised it to 4 s | 9 s, raised to 12 s |
| `TestShardsGrantLeasesBeforeAndAfterALeaderCrash` | servers at niceness 15 | normal priority, and no other unit test beside it. The limits, the lease, the crash and the stages are the same |
| `TestRestartWithAnOldNetworkFileAllowsNoLegacyFormat` | waited for any `peer.state` | waits for one with the revision |
| The transport's tests, `TestOperatorCreatesAndControlsANetwork` | closed an ephemeral port and bound it again | ports that the kernel does not assign |
| `TestFirstContactTakesTwoRoundTrips` | passed the first packets by their order | [by their counters](bug-242-poll-overtakes-a-flight.md) |

Models that did not write them reviewed these. One found the third weakened by a longer time to join, which is undone. It also judged the first two slightly weaker: they inject no fault, but now tolerate a slower machine. They stay, and `TestSimultaneousLookupsWithDefaultOptionsSucceed` requires the former result in virtual time. It judged `TestOldProviderRenewsV2UntilItHasFilledV1`, below, as strict, by mutations.

## Restored servers that had left

`TestRecordOnRestoredServersThatHadLeftIsNotMissing` needed 9 holders of a new record, which the fix of [bug 211](bug-211-restored-leavers-take-writes.md) prevents. It now requires that no server takes the record, and that it is found after the heal, with restarted and with running suspects. Both cases fail without the fix. A model that did not write the change judged it as strict, by mutations.

That model found `TestHoldDependsOnTheSmallestViewSinceTheLastReport` **weakened**: one case had moved its suspects off the 3 oldest servers. The former case is back, as an expected failure of bug 213.

## Fills that exceed `max_announce_rate`

`TestOldProviderRenewsV2UntilItHasFilledV1` kept v1 unfilled for over a lifetime with a rate of 5 kB/s, which the fix of bug 202 makes impossible. Servers now refuse its v1 Stores for that time instead, so v1 lacks all 1,500 ids rather than some. Its durations and assertions are unchanged, and it still fails without the retained rotation. The two `TestRecordsOutlastAFill...` tests that were expected to fail lost only their markers.

## Two undone releases of a hold

The seven tests of the two [undone attempts](bug-149-slow-recovery.md) at bug 149 went with their code. Two cases remained as expected failures, with their faults and durations unchanged: `TestSuspectsThatStopJustAfterTheHealHoldNoKey`, and the confirmed spreads as `TestWipedDisksHoldNoKeyWithAnEarlierCrashedSuspect`. Both pass with the attempts.

## Verdicts on 26eb938, 601846c, 5eaa1be, 9eb7074 and a70695f

A model that wrote none of these changes judged them, and made the corrections. The restored tests keep their faults, durations and seeds.

| Change | As strict? |
|---|---|
| Removed: `TestSpreadForOneSuspectReleasesNoHoldOfAnother`, `TestNoticeOfAStopReleasesNoSuspectThatHasRejoined`, and the case of refused spreads | **No.** They require a hold, need none of the undone code, and pass. All are restored, the last as `TestWipedDisksWithRefusedSpreadsHoldKeysWithAnEarlierSuspect`. Each fails if no key is held. |
| Removed: `TestServerReleasesAStoppedSuspectOnlyWithItsRecords`, `TestSuspectsThatStopBeyondASplitHoldNoKeyAfterTheHeal` | **No.** No test was left for servers that stop during a split, which is an open case of bug 149. Both are restored. The release is expected to fail, and the assertions about the record stay outside the marker. |
| Removed: `TestNoticeOfAStopCoversTheLeaversEmptyKeysAtEveryHolder`, `TestDeclaredListingQuorumMayHaveWrittenUntilTheHorizon`, and five wire extensions | Yes. They tested only fields and functions that are gone, and were in no release. |
| Marked: `TestSuspectsThatStopJustAfterTheHealHoldNoKey`, `TestWipedDisksHoldNoKeyWithAnEarlierCrashedSuspect`, `TestLossesThatTookNoWritesCountForOneHorizon` | Rightly marked as bug 149. Only the proof of absence is inside the marker. |
| `TestHoldDependsOnTheSmallestViewSinceTheLastReport` | Stricter. It has the inputs of `7eb3f32` again, beside the later ones. |
| `TestCutOffServerKeepsTheAddressOfANameThatHasAnswered` | **No.** It gained moves during the cut, but lost the simultaneous move of all coordinators, and the cut from coordinators that had never led. It now has both cases, which pass. |
| Marked: `TestMaxAnnounceRateHoldsForAFirstAnnounceAtNewOnly` | The upper bound was rightly marked as bug 238. **Not** the lower one: a provider that sent nothing counted as the expected failure. The marker has since gone with a fix, and both bounds apply. |
| `TestOfflineHostKeepsItsLastRoutedAddress` | Stricter: one more case. |
| The new tests of holds and fills, and their `t.Parallel` | They replace nothing. The three that require a hold fail without one. |

## The live host of a send buffer's test

In `TestSilentHostsDoNotRefillSendBuffer`, the live host now answers in each iteration instead of once ([bug 250](bug-250-live-host-answered-once.md)). The writes, the buffer and the assertion are unchanged. The former test also required that unanswered writes pass for as long as its loop took. `TestSendLimiterAdmission` now requires that for all of `silenceTimeout`. A model that did not write the change judged the pair as strict.

## Refused commands

Since [bug 256](bug-256-refused-command-stays-valid.md), a refusal uses up a sequence number. No limit, timing or seed changed. A second model judged all four as strict as before.

| Test | Before | After |
|---|---|---|
| `TestOperatorCreatesAndControlsANetwork` | commands 3 to 5 follow the refusal | 4 to 6 |
| `TestPolicyFollowsInstalledPredecessorAtomically` | sequence 1 after a command and a refusal | 2 |
| `TestExecuteVerifiesCommands` | the unsupported command comes before the accepted one | after it |
| `TestCoordinatorOfAGrownNetworkStartsWithADamagedLogAndItsFirstFile` | its set-up repeats a refused signature | it signs again |

## Two horizons until v1 is complete

The fix of [bug 235](bug-235-withdrawal-during-v1-fill.md) postpones the mark of v1, so these tests run until the later mark. A second model judged the first four as strict as before, and asked for the lower rate.

- `TestPoliciesOfAMigrationAndTwoStepsBack` expected no mark for H and then one within `maxStepDelay`. The first time is now 2 H plus the lease bound.
- `TestRecordsOutlastAFillOfV1ThatExceedsTheHorizon` and the v1 case of `TestRecordsOutlastAFillThatTheNetworkDelays` read after H + 15 s, and now 2 s after the mark. The rate of the first falls from 5 to 2 kB/s, so that its fill still exceeds that time.
- The step back of `TestProviderThatMissedAStepFillsTheRequiredKeyspaceAtOnce` ends before the mark, so it also expects every id in v1 at its last confirmed expiry.
- `resume-v1-writes.json` lasts 225 s instead of 150 s. It keeps its events, continues its announces, and repeats its last two faults 70 s later.
- `TestV1WritesResumeOnlyOnCommand` downgraded all servers after H + 5 L. It checks the holders then, and downgrades H plus the lease bound later. A model that did not write that judged it as strict.

For bug 274, `TestFailedRenewalDoesNotPostponeTheFillDeadline` runs seeds 16 and 31 beside seed 1.

For bug 283, the servers of `TestListingFollowsServersWithProductionTimers` confirm spreads. They answered them as unsupported, which exempted them. Its assertions are unchanged.

## Formats 3

Tests of packet format 1 went with it: `legacy_test.go`, `TestReplayedFirstFlightGetsFreshNonce`, and the format 1 case of the security, seal and forward secrecy tests. Their other case is unchanged. `TestEarlierReleasesAreToldTheFormat` sends the released packets of both earlier formats.

| Test | Before | Now |
|---|---|---|
| `TestRestartWithAnOldNetworkFileAllowsNoLegacyFormat`, now `TestRestartWithAnOldNetworkFileKeepsTheSavedRevision` | read the transport's setting | reads the same parameter in the live configuration |
| `TestDecodeRejectsMalformedMessages` | accepted a message cut before an extension | refuses it where that is now a plain field |
| `TestSavedStateLosesTheExpiredSerialOfAFullKey` | demanded an extra save, so that an earlier binary could open the catalog | removed with that save |

## Passes in place of the sample

A record that only v1 has used to block the mark of v2, and is now [converted](proven-completeness.md). Tests that demanded no mark without the record demand the record on a write quorum of v2 at the mark. The unit tests of the sampler went with it.

| Before | Now |
|---|---|
| `TestProviderThatMissesV2BlocksTheMarkUntilWaived` | `TestHoldersConvertOnlyTheRecordsThatV2Lacks` has its privacy check, and `TestRecordWithoutAWriteQuorumBlocksTheMarkUntilWaived` the status and the waiver |
| `TestUnconfirmedRecordOfDepartedProviderOnlyDelaysTheMark` | `TestRecordsOfDepartedProvidersDoNotDelayTheMark` |
| `TestProviderThatRenewsLateInV1AloneBlocksTheMark` | `TestLaterRenewalsAndWithdrawalsInV1AreConverted` |
| `TestLeaderChangesDoNotRestartTheSample` | `TestPassContinuesAfterLeaderChanges` |
| `TestOldProviderWithoutConversionsBlocksTheMarkAcrossLeaderChanges` | `TestRecordsOfAnOldProviderWithoutConversionsStayInV2AcrossLeaderChanges` |
| `TestMissBlocksTheMarkAfterTheLifetimeIsRaised` | `TestConvertedRecordsLastAfterTheLifetimeIsRaised` |
| `TestReplicaThatLacksAMissDoesNotSettleIt` | `TestRecordsOnThreeOldServersAreConverted`, in which all upgraded replicas lack the records |
| `TestSampleNamesAProviderThatCanBeWaived`, on real processes | `TestHoldersConvertTheRecordsOfAStoppedProviderUnlessItIsWaived`; `TestBlockedPassesAreInTheMetricsAndTheWaiverPreview` has its metrics and preview |
| Tests of a provider's own fill of v2 after v1 writes stop, in `fill_deadline_test.go` and `slow_fill_test.go`, and `TestProviderBeyondASplitHidesIDsOnceTheStatusSaysNewOnly` | They first waive the provider. Otherwise the step would wait, or holders would do the fill. Their assertions are unchanged. |
| `TestIDsAddedDuringAFillOfV1ReachV2AtThePaceOfAFill` allowed 48 renewals in both keyspaces together | It waives the provider too, and allows 48 in v1 and 16 in v2, whose rotation is its subject. The sum depends on two random cursors: 30 seeds gave 16 to 51 before the passes, and 16 to 55 with them. |
| The v1 case of `TestRecordsOutlastAFillThatTheNetworkDelays` read once, after the mark | The mark now waits for the fill. It reads after each of 3 more horizons, ends the delay, and reads after the mark. |

For bug 284, `TestRecordOfFailedHandoffsIsPushedAtTheRestart` expects `UNAVAILABLE` instead of `NOT_FOUND` while its 3 holders are stopped, since they now expire as suspects. It still expects the record after their restart.

For bug 18:

- `TestServersThatJoinAndDenyARecordCannotHideIt` is no longer expected to fail. Its 20 liars have routable addresses and the closest ids, without certificates and with those of one owner. The honest servers keep running, and it expects `FOUND` for 5 minutes instead of anything but `NOT_FOUND` once.
- The coordinator's tests of subnets use 192.168.2.0/24 instead of 192.0.2.0/24, which needs certificates.

`TestOperatorsOfTheOwnFileStandInForEarlierReleases` is removed with the fallback that it tested, since no coordinator of an earlier release can answer.

For [policy timestamps](policy-timestamps.md), the step to new-only waits for `GetTimestampBound`:

| Test | Change |
|---|---|
| `getMaxStepDelay` of the governor's tests, `WaitForPhase`, `TestPeersFollowTheReplacementOfEveryCoordinator`, the census test's `checkStep`, the lab's warm-up | The timeout for new-only includes that bound. |
| `TestChurnIsNoSplit` | Its short soak expects within the same hour that v1 writes have stopped, which is the part of the step that the gate starts. The full soak still expects new-only. |
| `TestSplitCausesNoStep`, with an upgraded network | It waits for new-only before the split, which a fixed delay used to ensure. |
| `TestNewOnlyIsReportedOnceEveryPolicyCheckHasLapsed` | It is `TestNewOnlyIsReportedOnceEveryTimestampHasExpired`, and expects the longer wait, with an ε of 10 s. |
| The phase model | The notice starts at installation and covers G, instead of starting at enforcement. Removing that rule still finds a violation. |
| `scale-overload.json`, `scale-production.json`, the census test with over 200 peers | They shorten `clock_tolerance` to 5 or 10 s, like their other timers. With 5 minutes the step outlasts the run. |
| Random seeds that are divisible by 3 | 30% of the servers claim a lease during each partition. |

The timestamps' messages moved the schedules of three tests, which had depended on their seed:

- `TestCoordinatorThatLostDurableWritesDoesNotVote` allowed 4 s for a recovery that takes 3.83 to 4.15 s, and failed with 6 of 40 seeds without timestamps. It allows 3.5 s for the election and 1.5 s for the learner.
- `TestLongSessionAdvancesItsCutoff` failed with 6 of 40 seeds without timestamps, when a repair brought its record first. The source refuses repairs.
- `TestAnotherServersPullFromALostReplicaEndsTheWait` assumed that the restarted source had its grant before the first pull. With timestamps it did not in 2 of 20 seeds, and without them in none of 40. The source now answers pulls only once it is leased. The other case is in the [leads](leads.md).

## Signed withdrawals

A withdrawal now hides its record ([bug 11](bug-11-expiry-after-withdrawal.md)), and the former behavior is a withdrawal at expiry.

- These use the latter, with every assertion unchanged: each earlier caller of `simtest.Network.Withdraw`, `TestRenewalSendsNoEntriesAndOmitsWithdrawnContent`, `TestWithdrawnRecordLapsesDespiteStaleDisks`, `TestReannounceKeepsRecordsAndWithdrawnOnesLapse`, scenarios with `"then": "stop"`, the comparison's `renew` stage, and the probe's `--withdraw`.
- `TestWithdrawnRecordLapsesWithinALoweredLifetime` keeps the signed withdrawal and its assertion, and is no longer expected to fail.
- Two thirds of the random seeds have three more groups of records, which are withdrawn. The scenarios of seeds with a remainder of 2 modulo 3, which include all that tests name, are unchanged.

For bugs 287, 289, 120 and 23:

- Admin requests in the tests of `httpapi` and the profile request of `TestIsolatedProcessesAreHealthyButNotReady` carry a token. `TestWriteEndpointsRefuseCallersWithoutAToken` keeps its cases and adds two. `TestLocalClientGetsATokenUnlessOneIsRequired` replaces `TestWriteEndpointsAdmitLocalPrograms`. In `TestTokenAdmitsAnyCallerToAdminRoutes`, a local caller without a token gets 403 instead of 200, and a `Basic` credential 403 instead of 401.
- `TestStatusPageFollowsItsProcess` also checks the page at 360 px.
- `TestOtherHostsLeaveConnectionsForLocalCallers` has the assertions of `TestConnectionLimitAppliesOnlyToOtherHosts`.
- `TestBlockThatKuboAddsDuringARestartOfItsClientIsFound` drops every call instead of those of 3 s, runs the connector instead of the manual remedy, and must pass.
- `TestFailedLookupWithoutADeadlineDiffersFromAbsence` must pass. `TestIsolatedRouterReportsErrors` sets `ShouldCloseOnError`, and keeps its assertions.

For bug 20, the case "new crowded" of `TestClientShareIsWithinOnePointOn2000Servers` limits only an overestimate, since such clients look like a false report. `TestCrowdedClientsCauseNoStepBack` checks the other direction. `TestThreeColludingServersCauseNoStep` is no longer expected to fail.

The end-to-end tests' timeout for a condition is 2 minutes instead of 90 s, since the step to new-only waits for timestamps, and after an outage for clients to rejoin (bug 280). `TestStatusFormat` restarts 30 of 40 servers at once, and allows that time too.

## Handshakes in the simulator

- `TestOverloadedColdStartIsOnlySlower` keeps its scenario and its limit. With [handshakes](simulated-handshakes.md) the product misses that limit, so the assertion over all upkeep is now an expected failure of [bug 300](bug-300-probes-time-out-in-a-cold-start.md). **That is weaker than before.** Walks and heartbeats must still meet the limit.
- `TestSeedWithFailingLookupsLosesNoRecord` is no longer expected to fail ([bug 281](bug-281-simulated-record-stays-unavailable.md)).

## Restored directories and ranks

- `TestListAtItsLimitIncludesTheRunningProviders` is no longer expected to fail. Its running providers were seconds old, so no record distinguished them from the crashed ones. They now run for 90 minutes first, with production timers and a lifetime of 2 h. The assertions are the same, for a new reader too. Without the uptime in leases, 8 of the 12 are displaced.
- The model of the record store sorts a first page by `Lease.GetRank`, and a third each of its leases have 0, 1 and 2 hours of uptime.
- `copyDirectory` in the damage tests of `store/disk`, and the footprint benchmark, remove the [marker](restore-detection.md) of a copy that stands for the original.

## Indexed lease rows

Record stores have format 3 ([bug 299](bug-299-fragmented-leases-slow-reads.md)).

- `TestRecordStoreOfFormat1IsLabeledAsFormat3` expects version 3 instead of 2.
- `TestExpireRepacksTheRowsOfFormat1` writes its rows without an index, as format 1 did. Its assertions are unchanged.
- `FuzzRecordRows` also starts from a row with an index.

For bug 7:

- `TestOldClientsThatAreCutOffForLongCauseNoStep` sets `client_retention` to its production value, and is no longer expected to fail.
- The governor's tests wait for the longer of L + G and the dwell after clients change version. That moves both bounds of the first step in `TestEachPhaseLastsOneDwellTime`, and the start of `TestInvalidReadingsNeitherExtendNorEndTheDwell`.

## The longer warm-up of the census

The fix of bug 280 moved three schedules. Their assertions are unchanged, and no second model has checked these edits.

- `TestProviderBeyondASplitHidesIDsOnceTheStatusSaysNewOnly` and `TestAddedFinderFollowsThePolicyOfItsPeer` wait for the added part of the warm-up before they begin.
- `TestLookupThatIsPausedAcrossNewOnlySendsNothingMoreInV1` resumed its reader while some servers still had the policy before the mark of v2, under which a v1 read is right. It waits one more lease.

## Idle connections

`TestIdleConnectionsLeaveDescriptorsForTheStore` failed once on a loaded machine, with a reset of the command's connection. It did not wait for the responses to its 300 requests, so the table could be full of running requests instead of idle connections. It now needs each response.

## Review of the changes since `9970e67`

A model that wrote none of them compared this list with the diffs, by reading. The move of the simulation tests lost none of 588, no mutation was dropped, and no scenario's faults or load were eased. `scale-overload.json` and `scale-production.json` no longer cover the production clock tolerance.

It found three unlisted weakenings, which are undone:

- Servers with a false lease counted as unreachable, which could excuse failures during the partitions of a third of the seeds. They now have a fault kind of their own.
- A limiter that never recovered would have escaped `record_lost`. A refusal of a final lookup now counts.
- No test still had a new reader find a record that only v1 has before the pass. `TestHoldersConvertOnlyTheRecordsThatV2Lacks` does.

These were unlisted, and follow from changed behavior: `TestOldClientsThatAreCutOffForLongCauseNoStep` sets the production `client_retention`, the governor tests' retention includes the dwell, and the tests of bugs 279 and 280 and `TestShortLinkOutagesCostNoLookup` must now pass.

These remain weaker than at `9970e67`:

| Test | What it no longer checks |
|---|---|
| every end-to-end wait | 90 s; the timeout is 2 minutes |
| `TestCoordinatorThatLostDurableWritesDoesNotVote` | 4 s; it allows 5 s |
| `TestIDsAddedDuringAFillOfV1ReachV2AtThePaceOfAFill` | 48 renewals in all; it allows 64 |
| `TestChurnIsNoSplit` | new-only, except with `-full-soak` |
| `TestClientShareIsWithinOnePointOn2000Servers` | an underestimate in the case "new crowded" |
| `TestListAtItsLimitIncludesTheRunningProviders` | running providers that started as recently as the dead ones |
| `TestAnotherServersPullFromALostReplicaEndsTheWait` | a pull before the source's grant |

## Key filters, prekeys, the index and streamed copies

A model that wrote none of these changes compared the diffs of the simulated, end-to-end and scenario tests with their authors' reasons, by reading. For the unit tests of stores, flow control and the codec it read only the reasons. Another model read the changes of the marker's tests and of `TestMembershipCommandsRestoreAbsence`, and found them as strict as before.

| Tests | Change | Verdict |
|---|---|---|
| Planting helpers | They plant deadlines and filter entries too. | As strict. |
| `ExpectAbsent`, and tests that probe a hold | Their key gets an intent first, so it still needs an absence quorum. | As strict. Three tests of bug 149 had lost that check, and have it again. |
| `TestRepeatedAndLateAcknowledgementsConfirmNothing`, `TestListingQuorumThatIsCutOffWithinALeaseIsHeld`, `TestWriteRetriedAcrossASplitHidesIDsOnceTheStatusSaysNewOnly` | The set-up lets the intent pass, or starts the fault at it. | As strict. |
| `TestWaitingWriteDisclosesNothingAfterItsKeyspaceIsDropped`, `TestDeferredSweepCoversTheRunningPageOfAFill` | The first's full servers also refuse the grant in an intent's reply. The second waits for a page of the fill before its fault. | As strict. Both were changed after a failure of their set-up. |
| Four mutations of the checker's test | They also remove the intent's equivalent check, which masked them. | The checker still reports each. |
| Tests of sessions | They recognize rounds and forge pages in the new messages. | As strict. |
| Two tests that count a returning server's comparisons | They make the stores equal, which they had only assumed. | As strict. |
| Tests of bugs 17, 129 and 255 | They run `network rebuild` before they expect readiness. | They were expected failures. |
| `TestOverloadCostsOnlyTheExcess` | It counts lookups by their end, because the limiter now queues a brief excess. | Accepted: the former count credited a step with lookups that were served after it. It was changed after a failure. |
| `TestCopySlowsToAQuarterForBusySources`; tests of the summary tree, short ids and the row cache | Replaced or deleted with their mechanisms. | Accepted. |
| The `found` and `replicated` targets of scenarios | They no longer sample a record after its provider's withdrawal, whose `NOT_FOUND` counted as a failure. | Accepted. It raises the seeds' share of definite calls without a change of the product. |
| `TestManyLimitersKeepASharedQueueShort` | It runs six seeds instead of one. | Stricter. |

These are weaker:

| Test | What it no longer checks |
|---|---|
| `TestSilentBridgesDelayASingleAnnounceLittle` | its former limits; each has one more round trip, for the intent |
| `TestOnlyReadsAndMarkedIntentsAreAnonymous` | that no write is anonymous; a small intent is |
| `TestVerificationDoesNotWaitForAFormerAddress` | It passes without `isServerGone`. Whether its former set-up caught that is not known. |
| tests that look up a never-announced key without `ExpectAbsent` | the absence quorum, where a filter answers first; they were not listed |

## Lists, CAR files and cacheable streams

| Test | Change | Independent verdict |
|---|---|---|
| `TestUsageErrorsExitWith2` | `find` without arguments names its second form, `--from-file`. | Accepted. |
| `TestRoutingMapsEveryOutcome` | A found NDJSON reply has `max-age=15` instead of 0. `TestStreamThatWouldOutliveARecordIsIncomplete` asserts the rule for expiries. | Accepted. |
| `TestCARFileIsNoList` | Replaced by `TestCARFileListsItsBlocks` and `TestCutCARFileEndsWithAnErrorThatIsNoBadLine`, since CAR files are read. `FuzzReadList` lets such a file end with an error. | Accepted from its description. |
| `TestBulkLookupSharesRequestsAndSendsOnlyPrefixes` | It compares a prefix with that of a single lookup when it is sent, since a new client's first reply changes the length. | Accepted from its description. |

## Pollers and full request packets

A model that wrote none of these changes found the first four as strict as before, and the last slightly weaker but acceptable.

| Tests | Change |
|---|---|
| `TestErrors` of `transport/udp` | The socket has no read deadline any more. That case became a `Close` during a read. |
| Tests of `lab/fleet/link` | They read with `ReadPackets`, with the same assertions. |
| `TestFirstContactTakesTwoRoundTrips` | Its large request is still one full flight, now of 36,160 B. |
| Tests of `workqueue` | They open and close their queues. |
| `TestCancelledCallsLeaveNoGoroutines` | It failed, because a process now keeps up to 16 idle workers. It ignores those, but not one that is in a task. `TestIdleGoroutinesAreBounded` checks the bound. |

## Known issues, alerts and ports

| Test | Change | Independent verdict |
|---|---|---|
| `TestKnownIssuesListEveryBugWhoseTestIsExpectedToFail`, `TestGuaranteesAndKnownIssuesNameExistingTests` | Renamed. They read `docs/known-issues.md`, to which the README's table moved. | Accepted. |
| "every alert fires" in `deploy/alerts_test.yml` | Its inputs have roles, since two alerts no longer cover servers. It expects 20 alerts instead of 15. | Accepted. |
| `TestPortsOfStoppedPeersStayReserved` | It isolates the registry through a variable, since that no longer follows `TMPDIR`. | Accepted. |
| `TestRemovedOperatorStaysRemovedAlthoughEveryFileListsIt` | The refusal of an unknown key moved to the command line, where the test on real processes asserts it. | Not reviewed. |

## Joins, the packed filter and the pull queue

The list is that of their author, a model.

- `TestTableMatchesAMap`: `Table.Remove` of one entry became `RemoveExpired`, so it now removes by cutoff. It also adds batches, checks `GetAll` and the counts, and draws times that widen blocks.
- `TestSplitPartsHaveTheDigestsOfTheirRanges`: `Part.add` is gone, so its walk sums one digest for each entry. It also checks the sum of the sketch's symbols, which is a separate code path.
- `TestComparisonSendsAnEntryThatIsRaisedMeanwhile`: its hook follows `AppendSymbols`, which replaced `Scan` in a sketch.
- `TestFilterCoverageSurvivesGracefulStopsOfMostReplicas`: no longer an expected failure (bug 309).
- `TestStreamedEntryIsVerifiedUnlessFPlusOneSourcesShowIt`: its set-up moved unchanged into `preferForgers`.
- `legacy_rows_test.go`, `index_test.go`, `budget_test.go`: follow new signatures only.
- `index_changes_test.go`: a scanned lease now has the offset of one of its entries. The test checks that, and compares the leases without it.
- Benchmark data (`storetest.Server`, `productionHistory`): deadlines are rounded as writers now round them. `BenchmarkCatchUp` waits 28 s for the filter pulls of restarts, so a join excludes those of its set-up and a return includes its own. Its idle threshold is now per server, and the same for 20.
- `TestGracefulStopOfAWholeReplicaSetLosesNothing`: keeps its case, and gains one in which filter pulls are refused, since the wait for filters masked the mutation of the wait for records.

## The provider's table

| Test | Change | Independent verdict |
|---|---|---|
| `TestDeferredSweepCoversTheRunningPageOfAFill` | It failed, because a retry no longer skips the unfilled part of v2. It expects every late id there, instead of one range without a hole. | Accepted: that implies the former. |
| `TestLongFirstAnnounceThatSpansAStepIsNotAtRisk`, `TestDowngradeKeepsARateLimitThatSufficesForItsConversions` | They lose the markers of bug 238, and keep their limits. | Accepted. |

## Syncs and compactions

| Test | Change | Independent verdict |
|---|---|---|
| `TestPowerLossBeforeAnyWriteIsNeverTakenForDamage` | It shares its body with a new test of reused logs, and its values differ between updates. Sessions, updates and seed are the same. | Accepted. |
| `waitUntilCompacted`, and the set-up of full servers in benchmarks | They no longer wait for the compaction after a bulk load, which is gone. | Accepted. |
| The mutation "the deadline of a resend" | It follows a merged call, and removes the same check. | Accepted, by reading. |
| `BenchmarkAnnounce` | It waits for the filter pulls of its restart before the first stage. | Accepted. |

## Passes, refreshes and the filter model

The verdicts are those of a model that did not write the changes.

| Test | Change | Independent verdict |
|---|---|---|
| `TestPassCountsForNoOtherGoal` | Its first pass runs for a whole margin instead of 2 epochs, because it is now paced. | Accepted. |
| `TestRefreshRepeatsBesideAMissAndAFailingRange` | It runs for 375 s instead of 350, since its page is now due in the middle of each period. It still expects 4 scans. | Accepted. |
| `TestRecordWithoutAWriteQuorumBlocksTheMarkUntilWaived` | It has 20 servers instead of 22. A page ended where its randomly chosen holder's keys did, so the status could count 4 of the 5 misses. | Accepted, but it no longer has a page that ends inside a range. |
| `TestFaultsScenarioReachesNewOnlyBeforeAdoptionDeclines` | It is no longer expected to fail. It runs 1 of its 6 seeds, unless `-faults-seeds 6` is set. | Weaker by default. |
| `lab/filtermodel` | It has [the product's coverage rules](key-filter-model.md#the-products-coverage-rules), and two weaker properties. Seven mutations replace three of rules that the product lacks. | Not reviewed. |
| The mutation "the refresh of deadlines" | It follows a new source line, and still makes no key due. | Accepted from its description. |
| The governor's simulation | It can let epochs lag, which no earlier test does. | Accepted from its description. |

## Scenarios and reports

| File | Change | Independent verdict |
|---|---|---|
| `announce.json` | `write_grace` is 40 s instead of 1 h, because the step of its pacing stage waited that long for the servers that its churn stage had crashed. Its load is unchanged. It is a benchmark, and no longer covers the production grace. | Read by a model that did not write it; not run at full size. |
| `lab/checker` | The report also prints the background ids without a result. No rule or verdict changed. | Accepted. A run still passes with unfinished ids, so that line must be read too. |
| `lab/seeds` | The summary also gives the failed calls without the seeds that destroy most disks of a key. No seed's verdict changed. | Read by a model that did not write it. |

## Intact restarts, probes before spreads, and the lab's monitor

| Test | Change | Independent verdict |
|---|---|---|
| The lab's `crash` action, simulated and real | It keeps the watermark in memory, as `kill -9` does. Seeds and scenarios therefore verify a store after a power loss or a snapshot, and no longer after a plain crash. | Accepted: those, and `Node.Crash` of the simulated tests, still cover verification. |
| `killPeers` and two end-to-end tests that kill to stand for a power loss | They also delete that watermark. One of them failed without this. No assertion changed. | Accepted. |
| The mocks that confirm a `Spread` | They send `SpreadReply`, and the churn model's confirmations also wait for the probes. | Accepted; stricter. |
| `TestChurnIsNoSplit` | Its model sends the view reports that a leader sends. No bound changed. | Accepted. |
| The lab's monitor and `lab/probe` | A poll that shows another phase no longer bounds a step from below ([bug 319](bug-319-status-requires-a-dropped-keyspace.md)). | Accepted: the old interval could exclude the true time. |
| `TestBulkCallsEndWithinTwoTimeoutsAfterASplit` | It may pass or fail, where it was expected to fail. Its own seed passes, and others do not. | Accepted. |
| `TestRecordsAreRenewedOnEverySurvivorOfAnOutage` | `write_grace` is 4 lifetimes instead of 2 in the cases of a minority, because the last lookup came after the grace. The checks and their times are the same. | Accepted. |
| `TestOnlyAWriteThatBlocksAQuorumPassesAServersQueue` | Its mock reads the flag that replaced an added age. | Accepted. |
| `simulated-60000.json` | It gains the crash of a tenth, more clients and shorter timers. Its targets are the same. | Accepted. |
| `lab/filtermodel` | One fault also cuts off the holder, on even ticks. No assertion changed. | Not reviewed. |

## Prekeys and the census

| Test | Change | Independent verdict |
|---|---|---|
| The reproduction of [bug 351](bug-351-shared-prekey-repeats-nonces.md) on real processes | Its servers draw one of 3 prekeys instead of all having the same. With one, a right client sends no two requests under an ephemeral key, so there was nothing to compare. At `6739bd8b`, 78 of 152 pairs still repeat a key stream. | Accepted. Eight servers must share some of 3 prekeys. It still fails with the client of `6739bd8b`, and finds 0 of 12 pairs with the fix. Equivalent keys are left to the unit test, as before. |
| `TestFullTableKeepsItsClients` | It expected that clients beyond a limit count for nothing, which is [bug 341](bug-341-full-subnet-hides-old-clients.md). It still requires a bounded table and the first client's full weight, now from another subnet than the flood, and that the flood weighs only its cap. | Accepted. `TestLateClientsOfALargeSubnetCountByVersion` has the first client's own subnet, and the flood's weight without a cap. |
| `TestHistoryShareRange` | An upgraded client that had stopped still raised the lower bound to 80%, which is [bug 344](bug-344-departed-peers-open-a-gate.md). The case expects 75%. | Accepted; stricter. |
| `TestMissingClientsKeepTheirPartOfTheCap` | Removed with the servers' peaks ([bug 437](bug-437-restart-forgets-the-shared-cap.md)). `TestCutOffClientsOfACappedSubnetCountAfterServersRestart` requires the same two cuts to move no bound, before and after restarts. | The removal is right, since the peaks are gone. The replacement is stricter about restarts, and fails without the fix in both directions. It was weaker about time: the former test required the weight to last for the whole retention, and then to be released. Repaired: it now requires both, in both directions. |
| The lab's monitor and `lab/probe` | They skipped a status with any unenforced keyspace. Since [bug 350](bug-350-status-requires-a-dropped-keyspace.md) that would skip a policy whose successor drops one, so they skip only an added one. | Accepted, by reading. They record what they did before, except a policy that adds a keyspace which its successor drops before a poll has seen it. |
| `TestUnavailableNamesItsCauseAndTheRemedy` | The 16 replicas that crash now exclude the one that the reader asks first. Its timeouts and assertions are the same. Before, it needed one of the 4 survivors among the 7 that the reader asks within 2 s. That failed for 2 of 16 seeds both before and after the fix of [bug 382](bug-382-outdated-routes-cost-leases.md), which made its own seed one of them. In that case the reason still says that no server answered, and names the reader's connection. | Weaker, since it avoided a misleading reason. Repaired: a connected reader now names the replicas too, which `TestUnavailableNamesTheReplicasIfNoneThatWasAskedAnswers` requires. |

## A full filter is no source

`TestSuccessorsInheritTheMarkOfAFullFilter` became `TestFullFiltersGiveSuccessorsNoCoverage` ([bug 353](bug-353-full-filter-spreads.md)). Its wait for the successors' coverage cannot end any more, so it watches for a wrong `NOT_FOUND` for that minute too. `test/mutation` shows that it fails without the rule.

## Caching of routing responses

| Test | Change | Independent verdict |
|---|---|---|
| `TestStreamThatWouldOutliveARecordIsIncomplete` | It asserted the abort of [bug 346](bug-346-caches-serve-expired-records.md). `TestNDJSONIsCacheableOnlyIfItsHeadersFollowAllRecords` replaces it. | Accepted. The replacement runs on a simulated clock, and fails if a stream gets a lifetime or the quarter is removed. |
| `TestGatewayMergesItsSources`, `TestGatewayForwardsTheNewestValidIPNSRecord` | They expect shorter lifetimes: 0 with an unverified record, and a quarter of an IPNS record's validity. | Accepted. Each fails without its rule, and a case still checks a router's `max-age` and `Age`. The second now also checks `Wayfern-Partial`. |
| `TestRoutingMapsEveryOutcome`, `TestListThatIsCutShortIsMarkedPartial`, `TestStreamWhoseNewerAddressesFailTheFilterIsPartial` | They run on a simulated clock, which decides whether NDJSON becomes a stream. | Accepted. They assert the same, and no longer depend on speed. |
| `TestPartialListIsMarkedAndNotCached` | NDJSON that is sent whole has the mark as a header. | Weaker: it no longer needed a trailer. Repaired: its lookup waits for the start of the stream, and it fails without the trailer. `TestPartialNDJSONThatIsSentWholeIsMarkedAndNotCached` has the other form. |
| `TestNginxCachesTheRepliesToBoxoAndHelia` | It repeats its requests until two are hits, since a slow lookup is not cached. | The repetition is needed, but two late hits of one client passed. Repaired: each client needs a hit. |
| `TestFailedUpstreamNeverGivesAnEmptyList`, `TestUpstreamsLeaveAStreamRoomForVerifiedRecords` | They failed on a busy machine. Only the silent router keeps the timeout of 1 s, and that case accepts the number of either router. The second mock accepts a probe. | Not reviewed. |

## The return to an earlier release

The reproduction of [bug 367](bug-367-return-step-cannot-work.md) ran the step that has been removed. Its replacement runs the new step, and requires confirmed writes and all ids found. A model that did not write it found it weaker: it never read the changelog, so it passed without the fix, and it provided all ids again before it looked for them. It now requires the step in the changelog, and the earlier records before the provider starts. It fails at `6739bd8b`.

`TestHistoryOnFollower` expected a refusal for a view of 10 members after H. It now expects the view then, and the refusal after H + K ([bug 361](bug-361-small-past-disables-filters.md)).

## One survivor renews nothing

In `TestRecordsAreRenewedOnEverySurvivorOfAnOutage`, the case of one running survivor demanded renewals. That server gets the same messages as the last one of a staggered split, whose renewal was a wrong answer ([thin records](thin-records.md)). The case now demands that it serves what has not expired, as the restarted one does. `TestTwoCutOffReplicasRenewNothingThatOthersDeny` checks the answers after the expiry, and the record's return. The cases of 3, 10, 11 and 14 survivors are unchanged.

## Withdrawals

| Test | Change | Independent verdict |
|---|---|---|
| `TestPendingWithdrawalsSurviveAReopening` | It follows the new arguments of `UpdatePendingWithdrawals`, and also checks a changed row. | Stricter. It still checks the removal, the addition and the row that an addition must not replace, and now that a change adds no row. |
| The mutations "the sending of withdrawals" and "the exception for later announces" | They follow the moved code. The second also removes the serials that holders skip, which are the same exception. | As strict. The checker reports both. Without the provider's own exception alone, `TestManyLaterClaimsNeitherBlockAWithdrawalNorHideAnEarlierOne` fails. |
| `TestEveryMessageRoundTrips`, `TestDecodeRejectsMalformedMessages` | They sort an `Extend`'s key prefixes, and treat its new field and its reply's as extensions. | As strict. Prefixes must ascend, and the only truncation that is exempt is the valid message without its extension. |

## The latency of a lookup in a hold

| Test | Change | Independent verdict |
|---|---|---|
| `TestHoldDoesNotDelayALookupOfStoredContent` | Every link takes 5 ms instead of a random delay. The seed and the limit, twice the calm latency, are the same. | The test was wrong, and the replacement is as strict. A lookup in a hold can take two round trips, also at `6739bd8b`, so the random delays decided: 19.8 ms against a limit of 19.1, with no `WithdrawalCheck` sent. With equal links, 5 of 6 seeds take two round trips at most and one takes three, both at `6739bd8b` and now. The means over those seeds are 15.4 and 15.8 ms. The limit is 23.8 ms, and the test fails with 100 ms if a held lookup waits for the hedge delay, and with 1.6 s if it waits for an absence quorum. |

## Known issues in the README

| Test | Change | Independent verdict |
|---|---|---|
| `TestKnownIssuesListEveryBugWhoseTestIsExpectedToFail` | It reads the README's section, and also finds markers whose first argument is a field. | Accepted; stricter. Its pattern matches every marker. |
| `TestGuaranteesAndKnownIssuesNameExistingTests` | It reads the journal entries that the README links, since those now name the tests. | Accepted. An empty list fails `TestKnownIssuesAreTheBugsThatAreNotFixed`. |
| `TestReadmeHasAtMostTenLimits` | Renamed. The page whose link it required is gone, and `TestKnownIssuesAreTheBugsThatAreNotFixed` checks the section that replaces it. | Accepted; the limit is the same. |
| `TestShortStallInASplitCostsNoLookupOfAReachableRegion` | It keeps its cases, and gains a stall of 1 s. | Accepted; stricter. The new names change no seed. |

## Certificates after a revocation

`TestRevocationExpelsServersUntilTheyHaveALaterCertificate` and `TestRunningServerIsRevokedAndCertifiedAgain` wait for `clock_tolerance` before they issue the later certificate ([bug 396](bug-396-fast-clock-escapes-revocation.md)). A model that did not write that change accepted it: the refusals are the same, and a slow machine only lengthens the wait. `TestRevocationCoversACertificateFromAFastClock` fails without the margin, and `TestRevokedCertificateExpelsAServerThatWasListedWithoutIt` with a doubled one.

## Default addresses and unknown parameters

`TestDefaultAddressDoesNotDependOnACoordinatorsName` mocked a route from 192.0.2.9, but no interface had that address, so it required the behavior of [bug 394](bug-394-default-address-stays-ipv4.md). It now mocks the interface too, and still fails without the rule that keeps an assigned address. A model that did not write the change accepts it. The cases and assertions are the same, and the mock only states what the test assumed: that the host still has its address. Without that rule, the case of another address family fails. The former version fails with the fix in that case alone, and `TestDefaultAddressLeavesALostIPv4Address`, which covers a lost address, fails without the fix.

The random load on catalogs sent an empty `name` to `POST withdraw`, which gets 400 since [bug 327](bug-327-ignored-query-parameters.md). Its replacement sends `name` only for a group, and has the same checks. An independent review found it as strict: `withdraw` never read that parameter, and every call for a group still names it.

## Unfinished ids, verification and providers' steps in the lab

| Test | Change |
|---|---|
| `TestReportCountsTheBackgroundIDsWithoutAResult` | It required that no rate counts unfinished ids. It now requires that they count as not `STORED`, and that the run fails. A model that did not write it accepted it, and tightened it. |
| `TestMachinesRunTheirSharesOfOneScenario`, `machines-smoke.json` | The scenario gains a target and a limit of pacing, and the test requires that both reach the checker. A model that did not write it found it stricter. |
| Every scenario with crashes of servers | Half of them are power losses ([bug 424](bug-424-lab-crashes-skip-verification.md)). Not reviewed. |

## Verdicts on the tests of filters and renewals

A model that had not written them found the replacements of `TestSuccessorsInheritTheMarkOfAFullFilter`, `TestHistoryOnFollower` and the case of one survivor justified, and the exemption of extensions from `TestDecodeRejectsMalformedMessages` necessary, but each looser than it had to be. So the first now asserts that successors pull, `TestHistoryOfAFullReplicaSetEndsAtTheHorizon` has the former refusal, one survivor must end `UNAVAILABLE`, and only the cut just before an extension is exempt.

## Timeouts and mocks in the tests of upstream routers

| Test | Change | Independent verdict |
|---|---|---|
| `TestFailedUpstreamNeverGivesAnEmptyList` | The routers' timeout is an hour instead of 1 s. The silent router keeps 1 s, and its 503 may name either router. | Accepted. The 12 other cases are stricter, since a timeout can no longer stand in for their errors, and they fail if the message has the wrong number. The silent case no longer checks that number, which the same line writes. It fails if a timeout counts as an answer, and hangs without the timeout. On a machine where the healthy router times out too, it passes for either reason. |
| `TestUpstreamsLeaveAStreamRoomForVerifiedRecords`, `TestUnverifiedRecordFollowsTheSignedOneAndIsNotCached` | The mock router signals its first answer only, since a probe may follow. | Accepted; the assertions are the same. The first fails without the room for signed records, and the second if unverified records are released at once. |

A model that had not written the change made these mutations. Without them, the three tests passed 10 of 10 runs under load.

## Shedding, group commits and recovery at full size

A model that wrote none of these changes reviewed them. The first three rows give up behavior that the former tests required.

| Test | Change | Independent verdict |
|---|---|---|
| `TestShedderShedsNoProofOfAFewReadsThatWritesDelay` | Its predecessor allowed no refusal of a few reads that writes delay by 300 ms. It now protects only proofs, at 400 ms. | **Weaker, [by design](first-providers-first.md).** Such reads lose lists at 300 ms, proofs at 450 ms and first reads at 900 ms. The former shedder refused none of them at any delay. |
| The test that nothing is refused for 10 s after a bulk write | Deleted with its rule. `TestLastingDelayShedsListsThenProofsThenFirstReads` requires refusals at any rate of reads. | **Weaker, by design.** A server now sheds reads for the bulk writes of other peers on its cores. |
| `TestShedderRefusesNoPromptReadAfterAStall` | Its predecessor allowed no threshold after a stall of 200 ms, nor for 4 late reads a second. | **Weaker, by design:** both now name one. It had also lost any bound on how long, so it now requires 0 from 200 ms after the stall. |
| `TestOverloadCostsOnlyTheExcess` | At 2.8 times the capacity, `FOUND` needs 80% of the capacity and `NOT_FOUND` nothing, instead of 40% each. A second load of 1.25 requires 60% and 30%. | Accepted: the total is the same, and the order is intended. Measured: 336 and 6 a second of 342, and 211 and 108. |
| `TestOnlyALongRunOfLateReadsIsLasting` | The threshold had to be lasting only once in 10 s. | Eased. Restored: under steady lateness it must be so from 2.7 s on. The former limit was 2.5 s after the first refusal. |
| `TestStepsKeepToTheShareAndRequestsDoNotWait` | The class sets the share, and the window was four times as long. | The class is intended. The former window passes, and is restored. |
| `TestBusyServersGetEachEntryAboutOnce` | Its guard that a Store reaches the disk exempts those that ask for admission. | Necessary, but it left the guard without effect. Most Stores must now start disk work; 94% or more do. |
| `TestProbesOfASilentContactFailNoLookupAfterASignOfOverload` | This new test lost its bound of one request timeout. | Weaker. The bound fails on seed 4 with 3.1 s, which is within [the cost of one dead replica](bug-460-probes-of-a-dead-contact-block-lookups.md). The count of probes and the outcome remain. |
| `TestRecordsOutlastALongOverload` | 450 lookups a second instead of 300. | Accepted; a heavier load with the same assertions. |
| `TestThreeNearServersThatReportALastingOverloadEndNoLookup` | It waits 5 s instead of 1 s. | Accepted; bug 412 stays open, and the test still shows it. |
| `TestCopyDelayFollowsTheCoveringReplicas` | It stops measuring when the copy ends. | Accepted; the bounds are the same, and the copy is now required. |
| `TestStreamedLeaseIsVerifiedUnlessFPlusOneSourcesShowIt` | Exactly F witnesses answer first. | Accepted; it fails with one witness too few. |
| `TestSuspectsThatStopJustAfterTheHealHoldNoKey` | Coordinators drop the suspects' renewals. | Accepted; only the set-up changes, and the count of suspects checks it. |
| `TestCallWithAPrekeySkipsTheHandshake` | The handshake comes at the sixth contact instead of the third. | Accepted; it follows the constant, and checks each contact. |
| The fake full servers of `test/sim/announce` | They also refuse a Store that asks for admission. | Accepted; that Store would bypass their refused Reserves. |
| `TestDecodeRejectsMalformedMessages` | Five more messages have an optional extension. | Accepted; only the cut just before an extension is exempt. |
| `TestConcurrentListsSendEachEntryOnce` | Moved, without its marker of bug 358. | Accepted; stricter. |
| Three mutations of `test/mutation` | They follow changed code. | Accepted; each still makes its test fail. |

Another model reviewed the exemptions of [bug 457](bug-457-checker-demands-destroyed-withdrawals.md) and of table fills in `TestReaderSendsV1NothingForAStoredRecordThatFReplicasLack`. Both old rules were wrong, and both new ones were narrowed as it asked.

`TestRunningServerIsRevokedAndCertifiedAgain` failed once at a load of 240 on 32 cores, when its coordinator stopped leading for half a second. Its poll now repeats after exit code 4, within the same deadline.

For [bug 463](bug-463-slow-replicas-leave-claims-unsettled.md), the lookups of `TestRecordsAreRenewedOnEverySurvivorOfAnOutage` run concurrently. A reviewing model found that this shortened the outage from 172 to 152 s, so it now has a fifth check, and lasts 190 s.
