# Independent check of the promises

A model that wrote none of Wayfern listed the promises of the design and the manual, recorded what clients of real processes sent and received, and judged the record with its own script, which shares no code with the lab and is not in the repository. The build was `15db5d2`.

No run had a wrong answer, or a `NOT_FOUND` before a confirmed expiry. One of two runs on that build collapsed under overload, and records lapsed because their renewals failed.

## Method

A development network of 48 servers, 24 clients and 3 coordinators ran on 8 shared cores for 410 s, with a record lifetime of 40 s. Seven old and new readers made 110 open-loop lookups/s, through `/api/v1`, Delegated Routing (JSON and NDJSON) and both command lines. Three providers made 9 single announces/s, each followed at once by two lookups. Half also had lookups running before the announce, and 3% had four loops of them. Five lists had 1,500 to 20,000 ids, and the provider was killed during four. Of 39,069 ids, 16,834 were withdrawn at random. There were 67,530 lookups.

| Phase | Faults |
|---|---|
| serve-both | 10 servers return with stale disks; 24 are paused; all coordinators are killed and one is wiped |
| prefer-new | the leader is killed while 5 servers are wiped; an old and a new provider are killed |
| new-only, with one old provider and reader | 10 stale disks; the leader and 8 servers are paused; 12 servers are killed |
| prefer-new, then serve-both | 4 clients and 20 servers are downgraded; every process is killed |

Three smaller runs covered a key with 108 providers, which reaches the hot-key cache, and 18 of 20 holders that return stale or wiped while the other two are paused. With 2% of the outcomes in a rehearsal's record corrupted, every lookup check that existed then reported failures.

## Results

| Promise | Checks | Failed |
|---|---|---|
| `STORED` has 15 holders; in each required keyspace | 3,702; 564 | 0 |
| No `NOT_FOUND` before the confirmed expiry; in a list's first lifetime | 18,758; 1,915 | 0 |
| Found right after `STORED`; amid loops of lookups of that key | 6,985; 1,212 | 0 |
| Renewed for up to 10 lifetimes: new provider; old; upgraded and downgraded | 4,474; 3,623; 4,717 | 0, but see the collapse |
| No lapse before the status's earliest expiry | 19,177 | 0 |
| Saved ids are announced after the provider is killed | 2,299 | 0 |
| Right provider and address; unexpired; absent content is not found | 44,411; 35,462; 8,875 | 0 |
| A withdrawn id is not extended; has lapsed after one lifetime | 8,012; 7,935 | 0 |
| A withdrawn id is found until the status's expiry; until one seen by that reader version under that policy | 5,204; 4,625 | 0 |
| A withdrawn id is found until the latest expiry that any reader saw | 7,145 | **31** |
| Stored in new-only, found by an old reader after the step back; withdrawn before the step | 70; 61 | 0 |
| An old reader is refused in new-only; not otherwise; a new one never | 1,622; 28,995; 34,338 | 0 |
| Status codes; `Cache-Control`; exit codes of `find` | 53,686; 12,684; 525 | 0 |
| Hot key: unexpired; found; lapses | 3,289; 1,109; 435 | 0 |
| 18 stale or wiped holders: no `NOT_FOUND`; found afterwards | 1,200; 800 | 0 |
| No multihash in v2 stores or logs (the v1 stores had 240 matches) | 24 ids | 0 |
| 99.9% outside faults: announces | 1,533 | 0 |
| 99.9% outside faults: lookups | 31,679 | **103** (99.67%) |

- **The 31.** Each keyspace has its own renewal cursor, so a withdrawn record has a last expiry in each. In the rehearsal, a new reader saw one that was 12 s later than the one in v1. The manual spoke of one expiry, and now says this. The check for one reader version and policy was added after these failures.
- **The 103.** A fault counted as lasting 5 s beyond its end. All 103 were `UNAVAILABLE`, and began 5 to 8.6 s after half of the servers resumed. With an allowance of 10 s there is none.

## The collapse

The first run on `15db5d2` had the same workload, and shared its cores and disk with large unrelated runs. From the pause of the leader and 8 servers in new-only, the coordinators kept losing their leader and most announces failed. It had not recovered when it was stopped about six minutes later, some 60 s after the other runs had left its cores.

Renewals failed for longer than the lifetime, so 1,029 lookups got `NOT_FOUND` for ids that were still provided. None came before a confirmed expiry or the status's earliest expiry, and for 1,010 the provider's last status was "at risk". The run never reached serve-both again. The table is from its unchanged repeat; a rehearsal at `2fbafdc` passed too.

At the end the network alone filled its 8 cores, and an fsync on the machine took 1.2 s, against 1 ms once the network was killed. In 5 s profiles of three servers, `leaseReader.findLease` had 7 to 39% of the CPU and `computeDigest` 22 to 25%. One likely loop, not proven, and since removed (`store-layout.md`): the lease cache admitted no row of a provider while one of its writes awaited an fsync, so slow fsyncs made reads decode fragmented leases again. The workload also reaches 8 cores during a step back in a healthy run, so it has no headroom.

## Not tested

Real partitions, packet loss, power loss, clock skew, full disks, forged records, pacing, multihashes on the wire, address changes, `PUT /routing/v1/providers`, address records, more than two regions and production timers. The API does not show whether a renewal went by digest, audit or bridge, only that the record stayed alive.

A `provide --from-file` whose peer is killed exits with code 1, not 4; the manual allows either reading.

# Second check, at `98568dc`

Another model that wrote none of Wayfern extended the first check's scripts to preloading, checked bridge writes, label reads, short digests, repeated lookups and signed provide calls. Each run was made once, with up to six networks at a time on one 32-core machine. The main run had its data on disk, and the others in tmpfs.

No run lost a record, returned a wrong provider, or had a `NOT_FOUND` before a confirmed expiry. There are two findings.

## Findings

**A replayed provide call can undo a concurrent withdrawal.** `http-api.md` says that a replayed call changes nothing. In 300 trials an id was withdrawn amid 9 to 16 replays of its call. In 150 of them a second withdrawal followed: the first always answered `{"withdrawn": 1}`, but 16 ids were provided again. Of the other 150 ids, 18 were still found after a whole lifetime. From the code, `acceptProvideCall` calls `Provide` after `provideOrder.admit` has released its mutex, so a withdrawal can run between the two. A replay sent after the withdrawal has answered is refused.

**A repeated lookup is an exception to promise 1.** A second provider on exactly 3 holders is stored by that promise's definition, although its announce is `UNCONFIRMED`. Repeated lookups were `FOUND` without it in 590 of 8,973 cases, for 185 of 200 ids, and at most 0.96 s after its announce began. A reader's first lookup always had it, and a provider reported `STORED` was never omitted. `guarantees.md` describes this correctly under promise 2, but promise 1 says without exception that every reader can find the record, and the README's limits omit it.

## Main run

The faults were those of the first check, and 7 servers were added, 4 in serve-both and 3 in new-only. The network grew from 48 to 55 servers and ran for 341 s with a record lifetime of 40 s. In each sample, stores had 12,685 to 37,711 entries in a keyspace, and the logs show 44 preloads on 34 servers. The steps came at an adoption of 77%, 96%, 79% and 64%.

The load was 200 open-loop lookups/s, 9 single announces/s and five lists of 1,500 to 40,000 ids, three of them interrupted by a kill. Each second also had one batch of 17 to 150 ids, mostly from an old provider, and 4 ids that a second provider announced amid repeated lookups. 80% of the batches were withdrawn at once, so that no renewal could hide an incomplete write. There were 86,135 ids and 109,690 lookups. Of those, 416 were `UNAVAILABLE`, and 706 failed because their reader was down.

| Promise | Checks | Failed |
|---|---|---|
| 1: `STORED` has 15 holders; in each required keyspace | 29,051; 1,722 | 0 |
| 1, 5: no `NOT_FOUND` before the confirmed expiry; in a list's first lifetime | 35,451; 3,272 | 0 |
| 1: the same for an old provider's batches; for a new reader around new-only | 11,741; 1,025 | 0 |
| 1: found right after `STORED`; amid loops of lookups | 11,221; 1,835 | 0 |
| 1: a repeated lookup lists both `STORED` providers; no other | 3,864; 6,590 | 0 |
| Renewed for up to 8 lifetimes: new provider; old; upgraded and downgraded | 6,559; 5,366; 7,109 | 0 |
| No lapse before the status's earliest expiry | 30,001 | 0 |
| Saved ids are announced after the provider is killed | 2,342 | 0 |
| 2: right provider and address; unexpired; absent content is not found | 71,086; 55,635; 14,283 | 0 |
| A withdrawn id is not extended; has lapsed after one lifetime | 20,172; 9,395 | 0 |
| A withdrawn id is found until the status's expiry; until one seen by that reader version under that policy | 8,234; 10,267 | 0 |
| A withdrawn id is found until the latest expiry that any reader saw, which the manual no longer promises | 17,613 | 37 |
| 3: one phase for each step; the policy sequence never decreases | 4; 641 | 0 |
| 3: stored in new-only, found by an old reader after the step back; withdrawn before the step | 135; 282 | 0 |
| 4: an old reader is not served in new-only; not refused otherwise; a new one never | 3,152; 44,686; 57,621 | 0 |
| 6: no multihash in v2 stores or logs (the v1 stores had 240 matches) | 24 ids | 0 |
| Status codes; `Cache-Control`; exit codes of `find` | 85,435; 22,681; 868 | 0 |
| 99.9% outside faults and the 5 s after each: lookups; announce calls | 50,482; 2,650 | 0 |

The first check's collapse and its 103 late failures did not recur. This run had 32 cores instead of 8, so it does not show that their causes are gone.

## Targeted runs

Each had 20 servers. In two, one for each keyspace, `max_entries` filled first 5 and then 17 stores of 3,400 entries or more. That kept later records on exactly 15 or 3 holders, despite repair. A first lookup of a stored id sent 20 packets in v1 and 40 in new-only, and a repeated one 7 and 26, so the repeated path did run.

| Case | Checks | Failed |
|---|---|---|
| A second provider on 15 holders is listed: repeated lookups; a reader's first | 10,377; 200 | 0 |
| A second provider on 3 holders is listed: repeated lookups; a reader's first | 8,973; 200 | **590**; 0 |
| Label reads: the only provider, on 3 holders, is found | 1,800 | 0 |
| 300 pairs of ids with equal labels and 12 equal leading bits: each has its own provider or none; other absent ids | 1,200; 2,000 | 0 |
| An old provider's bridged batch is `STORED` with 20 or 15 stores that grew by its size, and `UNCONFIRMED` with 3; it is found | 400 ids; 800 | 0 |
| Bridged batches of 3,000 ids, with 5 servers killed (during the call in 3 of 6): all `STORED`, and each of the 15 other stores grew by 3,000; found | 6; 1,200 | 0 |
| All 20 servers replaced in four rounds, 5 killed during each round's preloads, no record renewed: found meanwhile; every id afterwards, by an old and a new reader | 10,885; 48,644 | 0 |
| 18 stale or wiped holders, the other two paused: no `NOT_FOUND`; found afterwards | 1,200; 800 | 0 |
| Provide calls to an old and a new peer: replays after a newer call, a withdrawal and a kill; another peer; a changed, old or future `Timestamp` | 38 | 0 |
| An id withdrawn amid replays stays withdrawn | 300 | **34** |

## Controls

With 2% of the main run's record corrupted, 35 of the 37 checks reported failures. Of the other two, one judges phases, which were not corrupted, and one has 135 cases; its variant for withdrawn ids did fail.

A build with three mechanisms removed ran the v1 quota run and the replays:

| Removed | Failures reported |
|---|---|
| Fetching a page whose label is listed | 769 of 900 lookups of a record on 3 holders, and 65 of 200 on 15, were `NOT_FOUND` |
| Waiting for F+1 answers in a repeated lookup | 447 of 5,659 omitted a `STORED` provider |
| Ordering provide calls | 14 of the 38 checks; 148 of 150 withdrawn ids were still found |

## Not tested

Promise 7, real partitions, packet loss, power loss, clock skew, full disks, forged records, a lying bridge, multihashes on the wire, address records, the hot-key cache, a joining server that is killed during its preload, more than two regions and production timers. The API does not show whether a bridge wrote or checked a batch, only the resulting copies. No collision of a digest's salted hash was forced.

## Fixes

The shortcut for repeated lookups [was removed](gateway.md#the-repeated-lookup-was-removed).

A replayed call could undo a withdrawal because it reached the provider after its admission had released the mutex. It is now queued under that mutex, and waits for its results outside it. A withdrawal could also overtake a call in the announce queue, and now follows it.

# Third check, at the protocol freeze (`3827fca`)

A model that wrote none of Wayfern used a new recorder and checker, which are not in the repository. Two runs of 440 s, the second at `96c3d90` with the same code, had no wrong answer, lost record or leak.

## Method

40 servers, 24 clients and 3 coordinators shared 10 cores with the recorder, on a busy machine. Eight old and new readers made 150 open-loop lookups/s, and three providers 10 announces/s of 1 to 60 ids, with three batches of 2,000 or 3,000. 70% of the small announces were withdrawn at once, so that no renewal could hide a loss. Both runs together had 49,402 ids and 241,297 lookups; 1,253 of those failed because their reader was down. A "set" is the 20 servers closest to a random key.

| Phase | Faults |
|---|---|
| serve-both | 14 servers are killed, of which 8 return stale and 3 wiped; a set is paused; all coordinators are killed and one is wiped; upgrades |
| prefer-new | `network set` lowers the record lifetime from 50 s to 40 s; the leader, two providers and 10 servers (5 stale, 5 wiped) are killed; upgrades |
| new-only, with one old server and client | 8 stale and 4 wiped servers, with a stale coordinator; the leader and a set are paused for longer than G; a burst of 12 s |
| back to serve-both, v1 writes stopped | 3 clients and 14 servers are downgraded; a set is killed (8 stale, 4 wiped); 15 servers are paused |
| after `resume-v1-writes` | every process is killed; v1 becomes complete |

## Results

None of these checks failed.

| Promise | Checks |
|---|---|
| 1: `STORED` has all but F of the replica set; in each required keyspace | 49,153; 44,513 |
| 1, 5: no `NOT_FOUND` before the confirmed expiry; of those, during faults; in the burst; across `network set` | 79,559; 21,082; 8,479; 2,612 |
| 1: no `NOT_FOUND` for a renewed record | 55,908 |
| 2: right provider and address; unexpired and not extended; absent content is not found; a withdrawn id lapses | 123,091; 105,176; 83,670; 18,373 |
| 3: one phase for each step, at its gate by the true shares; the policy sequence never decreases | 8; 22,579 |
| 3: stored in new-only, found by an old reader after the step back | 1,217 |
| 4: an old reader is not served in new-only; not refused otherwise; a new one never | 10,409; 55,442; 169,989 |
| 503 or 426 with `no-store`; exit codes of `find` | 2,934; 598 |
| 6: on no server's or coordinator's disk or log before `resume-v1-writes`: ids that only new peers used since new-only; absent ids that only new readers asked for | 7,055; 10,343 |
| 6: no id at all in a v2 store or a log | 6 scans |
| 99.9% outside faults and the 5 s after each: lookups; announce calls | 82,295; 4,864 |

**The burst** came from 7,000 closed-loop callers in the first run and 15,000 in the second, with a timeout of 2 s. 3% and 28% of their lookups were `UNAVAILABLE`, and none that began after the burst. The callers saw a p99 of 3.2 s and 8.8 s, and one second of the second run had only 12 answers. They competed for the same cores, so this shows safety and recovery, but not that goodput holds.

**Two rules were corrected after a rehearsal**, before these runs. Both had followed a sentence of the manual that omits a case:

- `STORED` needs all but F of the *listed* replicas, not always 15. 767 ids had fewer, while their keyspace had under 20 members.
- Two ids that were announced and withdrawn 6 s after the lifetime fell were found over 42 s later. The one whose expiry was shown had that of a lease from before the change, since a shared lease covers unused serials.

**Controls.** With 2% of a run's record falsified, 24 of the 25 rules reported failures; the other judges the availability of announces, which was not falsified. After `resume-v1-writes` the scan found 5,082 of the hidden ids in v1 stores, as that command warns.

**Not tested:** promise 7, real partitions, packet loss, power loss, clock skew, full disks, forged records, multihashes on the wire, records on only 3 holders, several providers of one id, more than two regions and production timers.

# Fourth check, at `be6a08b`

A model that wrote none of Wayfern made one run of 87 s, with no wrong answer. 30 servers, 4 clients and 3 coordinators shared 8 busy cores, with data in tmpfs. `lab/probe` recorded single calls, and a separate script batches of 500 ids and their lookups. Stored ids were withdrawn at once, so that no renewal could hide a loss.

| Phase | Faults |
|---|---|
| serve-both | 4 servers of one replica set are killed, 3 more after 5 s, and 2 more after another 4 s; all restart |
| prefer-new | a replica set is paused for 4 s while a coordinator is killed; upgrades |
| new-only | as in serve-both |
| back to prefer-new | a client is downgraded; every server and coordinator is killed and restarted |

`wayfern-lab check` reported 0 violations in the probe's 9,348 lookups, 1,097 announces and three phase steps. Its 1,094 stored records were all found at the end. Outside faults and the 5 s after each, all 2,520 lookups and 188 announces succeeded; inside, 83% of the lookups did. It marks stored lookups "not recovered" after the first fault, which ended 7 s before the second; this was not examined.

An independent script, not in the repository and run without a control, judged both records:

| Promise | Checks | Failed |
|---|---|---|
| 1: `STORED` has 15 holders in a keyspace | 17,594 | 7 |
| 1: no `NOT_FOUND` after `STORED` | 13,561 | 0 |
| 2: only the announcing provider | 13,169 | 0 |
| 4: a new reader is never refused | 7,583 | 0 |

**The 7** had 7 to 13 holders in v1 and 4 to 12 in v2, above promise 1's 3, and each was found later. They ended within a second after the paused servers were suspected, which left 10 members in v1 and 8 in v2. That fits the documented rule of all but F *listed* replicas, which the script omitted; the view of each write was not recorded.

**Not tested:** the refusal of old readers (none ran in new-only), promises 5 to 7, expiry, forged records, wiped or stale disks, removals that raise no suspicion of a split, power loss and production timers.

# Fifth check, at `ef1f8563` and `6deb3307`

A model that wrote none of the protocol recorded clients of real processes under faults. No run had a lost record, a leak or a wrong answer. One rule of availability failed, for [lists of lookups](#lists-with-a-short-timeout). The recorder and the checker share no code with the lab, and are not in the repository.

## Method

`6deb3307` has the same code as `c23e116a`. Each process had its own loopback address, so nftables could cut any link. Three old and three new providers announced, withdrew and replaced ids, singly and in lists. Old and new readers used `/api/v1`, Delegated Routing and `find-list`. A seventh provider announced private ids once the status said new-only, and the servers' files were scanned for those. The operator moved the phase by its gates and by `step-back`. The cores were shared with other work.

| Commit | Servers | Load | Record lifetime | Phases |
|---|---|---|---|---|
| `ef1f8563` | 80 | 360 s | 90 s | to prefer-new; new-only only after the faults |
| `ef1f8563` | 44 | 360 s | 40 s, with G of 5 s and faults twice as long | to new-only, and one step back |
| `6deb3307` | 50 and 32 | 330 s each | 90 s | to new-only, one step back, and `resume-v1-writes` |

These four runs had 247,344 lookups, and 189 faults of 33 kinds. Servers were killed, also while starting, paused, wiped, restored from files, rolled back in place, moved, replaced and downgraded without preparation. Links were cut in splits, in one direction and at random. Coordinators and clients were killed, paused and cut off. 12.5% of the lookups were `UNAVAILABLE`, and none of the 16,544 final ones after the faults.

## Results

None of these checks failed.

| Promise | Checks |
|---|---|
| 1: `STORED` has 15 holders, and 3 in each required keyspace | 35,658 |
| 1, 5: no `NOT_FOUND` for a `STORED` record; a renewed one; an `UNCONFIRMED` one on 3 holders | 89,509; 56,840; 1,668 |
| 1: a complete list has each such provider, with its newest address | 91,977 |
| 1: a catalog has the accepted ids and no withdrawn one, also after crashes | 406 |
| 1: a store that was rolled back in place does not count as intact | 22 |
| 2: the provider has announced the id; the record is unexpired | 153,397; 141,961 |
| 2: a withdrawn record is not extended; a confirmed withdrawal is in no complete list | 34,778; 7,138 |
| 3: a forward step only while its gate is open; one phase at a time, with a rising sequence | 8; 2,747 |
| 4: an old reader is refused in new-only; not otherwise; a new one never | 20,579; 85,609; 120,495 |
| 6: no v1 holder of a new provider's record in new-only | 7,223 |
| 6: no private id in a server's or coordinator's files; no id in a v2 store or a log | 6,346; 134,046, in 6 scans |
| A list has one outcome for each id; an error is `no-store` | 1,008; 1,909 |
| SIGTERM exits 0; every process is ready after the faults, and none exits by itself | 87; 254 |

A run of 100 servers without faults, at `ef1f8563`, had no violation in 40,779 lookups, and also required that a withdrawal hides its record within 60 s. Four earlier runs under faults, from `26fc64f8` to `6dd08339`, had none either. In one, 12 records were `STORED` on 14 holders while the keyspace had 19 members, which is all but F.

**Controls.** In copies of three histories, each rule that applied to them reported a planted violation: 35, 35 and 36 rules. The scans found 84,526 of the other ids in the servers' files, so they can see a multihash.

## Lists with a short timeout

Three more runs had faults of the coordinators alone, and required `FOUND` for every stored record.

| Commit | Lookups | Cores | Stored, but `UNAVAILABLE` |
|---|---|---|---|
| `ef1f8563` | single, and lists of about 190 ids with a timeout of 2 s | shared | 1,549 of 31,963, nearly all in lists |
| `89834b8c` | the same | 4 of its own | 24 of 27,995, at one instant, in an outage |
| `89834b8c` | only single | 4 of its own | 0 of 9,723 |

Most had the reason that lookups arrive faster than servers answer them, and some came after the heal. A short list probably gains nothing from batching, so all its ids start single lookups at once and the limiter refuses some; that is not traced. A new reader found all 4,320 stored ids of four lists while every coordinator was down, in an idle network. A reason can also name a negative timeout. Neither is fixed.

## Features

The same model used the features for gateways, providers and operators from the manual, with Kubo, boxo, Helia and nginx, through crashes, repeats and bad input. It found two defects, which are fixed. A [salvage dropped every group](groups-and-backups.md#groups). And the command line dropped the batch of ids before a read error, so a cut CAR file announced none of its blocks (`TestIDsBeforeAReadErrorAreProcessed`).

## Not tested

Promise 7, multihashes on the wire, forged records, clock skew, the loss of unsynced writes, full disks and production timers. The gates were moved instead of the adoption, so the census's accuracy was not checked.
