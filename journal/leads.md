# Suspected bugs that did not show

Models that tested the system left these suspicions, and another model tried to reproduce them.

## A log that cannot be replayed after I/O errors

**Suspicion.** Two coordinators once failed to replay their logs after transient `EIO`. If a torn write counted as corruption, a majority could discard its logs.

**On real processes.** Coordinators, servers and a provider ran on ext4 loop devices, of which a subset failed for 3 s in each of 32 rounds. In one round two servers refused to start, with the same read error. `cat` could not read those files either, and both started after a remount. No store was classified as damaged, and no stored id was `NOT_FOUND`. So the file system still failed, and the refusal kept the data.

**With injected errors.** `TestRepeatedIOErrorsAreNeverClassifiedAsDamage` combines failed reads, partial writes and losses of power over 12 starts. A run of 3,000 seeds found [bug 244](bug-244-compaction-after-a-failed-open.md), and after its fix neither damage nor a lost row.

An earlier version of that test also found [bug 390](bug-390-unsynced-data-directory.md).

## Slow proofs of absence in upgrade waves

This one showed, and [has its remedy](restart-waves.md).

In the third full-size run of `scale-production.json`, the p99 of `NOT_FOUND` rose from about 200 ms to 3.4 s in the first wave, while that of the first provider stayed below 180 ms. The target is twice the calm value.

**Cause.** Both proofs need answers from 18 of the 20 listed replicas, the key filter's too. So a lookup waits while 3 are silent, until one answers again or is removed. That reaches the p99 once 2.3% of the servers are silent. In the wave, 2.0 to 2.5% of all reads timed out, against 0.5% before it, and 12 of its 13 failed lookups named 2 or 3 silent replicas. An upgrade there is a crash and a restart, of 0.44% of the servers a second, on machines that also copy.

Simulated with 200 servers at that rate, round trips of 20 ms and no CPU limit, one run each:

| A restarting server is silent for | p99 in the wave, ms, of old and new readers | Failed, of 3,676 or more |
|---|---|---|
| no time, with its upgrade | 106, 106 | 0 |
| 2 s, without an upgrade | 108, 107 | 0 |
| 8 s, without an upgrade | 5,622, 5,163 | 10 |

The calm p99 was 85 and 64 ms. So restarts as such cost little, and about 5 s of silence each would explain the run.

**Result.** The silence was the opening of the store, and [is mostly removed](restart-waves.md).

## A restart during a DNS outage

A process saves no resolved address, so one that starts during an outage cannot call a named coordinator. A restarted coordinator and server stayed unready, while a restarted client still found stored content. In each run, every process was ready 3 to 7 s after DNS returned. That costs time and no right answer. The missing leader of the original report was [bug 245](bug-245-unused-address-in-a-dns-outage.md).

## A new network id after the migration

A provider moved its catalog from a new-only network to one with a new id. With the defaults of `init network`, v1 stores got all 20 of its multihashes. With `--new-only` they got none, and all were found. A new network starts in serve-both by design, but the manual's remedy for lost coordinator disks did not name the flag. It now does. Nothing enforces it.

## A fill of v1 that ends after its deadline

This one showed in the simulator only. At commit `0bf5df6`, the case `v1/restart` of `TestFailedRenewalDoesNotPostponeTheFillDeadline` failed with 10 of 32 cluster seeds: v1 lacked 26 to 144 of 1,500 ids at the deadline. The test uses seed 1, which passed, as did `v2/restart` with all 32. With seed 4 the fill paused for up to a minute at a time, and ended within 8 s after the deadline. v2 had every id throughout, and v1 became complete 6 minutes later. It is [bug 274](bug-274-retry-leaves-its-expiry-to-a-fill.md), which the same test found again and which is fixed: the case passes with all 32 seeds.

On a link of 125 kB/s, a bulk announce has two steady states, with median queues of 39 and 99 ms. The second arises if the initial queue never drains, probably because the throttle then measures it as jitter. In `TestBulkAnnounceKeepsTheQueueOfAVerySlowLinkShort` a lapsed policy check drains it. With production timers no check lapses so soon, which was not tried.

## Prefix reads after a bulk announce

This one showed, and is not fixed. `capacity.json` fills 3 servers and then reads. These are its warm answers in a CPU second, with the three commits side by side on 4 cores each of a busy machine:

| Commit | Three runs |
|---|---|
| `9970e67` | 11,450; 13,705; 14,995 |
| `26fc64f` | 7,266; 5,803; 12,895 |
| `ba5d655` | 4,458; 11,670; 3,945 |

Reads of one key and first contacts differed by under a fifth in the first round. In a slow run, two thirds of a store's read was Pebble's seek across its sorted runs. So the two levels are probably a store before and after the merge that reads trigger, since bulk loads [compact less](syncs.md) than they did. The first guess, after one run of each, was a regression since `26fc64f`; the further runs neither show nor exclude that.

## Not tried

- After a withdrawal, the checker no longer lets a sample of holders establish that record as stored, even after a new announce. A `STORED` result still does.
- One server's empty `ScanReply` ends a range of a [pass](proven-completeness.md). That is outside the fault model, but could end a fill check early.
- In one of seven runs with crashes, wipes and pauses on real processes, a server was not running at the end. No log had an error, the logs were not kept, and 12 more restarts did not repeat it.
- In one of six runs, 8 lookups of stored ids were `UNAVAILABLE` after servers were replaced. It did not recur.
- While 30 servers joined 30 others on 3 cores, readers at 4% of capacity refused 2 to 4% of their lookups, in both of two runs.
- `TestChurnIsNoSplit` held 0.74% of the keys after 18 h, where an earlier run had 0.05% after 24 h.
- A lowered `record_lifetime` was not tested against the key filter on real processes.
- Raising `membership_lease` just after a policy may log "discarding the governor's decision", and delay the next policy by the new lease.
- The time at which a reported address was lost is not saved. A client that restarts more often than `record_lifetime` may keep publishing that address beside its current ones.
- A server that has too few sources may report only "copying the records of its ranges", without a remedy.
- A server that `load.py` stopped with SIGTERM once ended by that signal instead of exiting.

## Unreadable directories

A store whose directory or `MARKER` was unreadable blocked every start. The tester's loop device returned `ENOMEM` there, so it is not known what `EIO` does.

## Leads of the testers of the fixes since the fourth release

Models reported these, and nobody has traced them. They come from reading unless they say "seen".

| Area | Lead |
|---|---|
| Withdrawals | A replica that is still catching up counts as a witness in a `WithdrawalCheck`. An earlier claim that was never `STORED` is missed if none of its holders answers. A call of over 256 ids waits behind a bulk one. One long-pending withdrawal keeps later ids with full keys from reusing stored claims. |
| Withdrawals at expiry | Seen: while `--at-expiry` calls kept coming, other withdrawals stayed pending for up to 7 s. |
| Backups | A young backup that is restored, but first started days later, gets no check. A restore judges a backup's age by the local clock, and as root it leaves a catalog that the service's user cannot open. |
| Clocks | After all clocks step back, a future policy timestamp may outlast the wait for new-only. A revoking machine whose clock is behind by over ε is not noticed. |
| Admission | A revoked server's credential lets it copy v1 records for H. `membership list` hides certified servers that stopped over an hour ago. Coordinators of the fourth release skip the former members of a rebuild. |
| Lookups | Seen: with 5,000 providers of one id in two keyspaces, calm lookups end partial after 3 s. Seen: with all servers down, `find --from-file --timeout 100ms` takes 3 to 9 s. |
| Gateways | nginx with HTTP/1.1 drops the trailer `Wayfern-Partial` of a stream. Unverified providers can precede signed ones once a lookup has taken 2 s. The connector withdraws an id of `wayfern provide` that Kubo never had. |
| Calls | Seen: with a repeated `cids` key, `withdraw` applies only one. `unprovide` withdraws the first id of a joined, commented line before it reports the error. Seen: `--api 0.0.0.0:PORT` also listens on IPv6. |
| Servers | A push to a full server ends at its first refusal. Seen: with 7 of 12 stores restored, a server was still copying after 90 s, and named no remedy. Seen once: a store of 1.4 GB had freed no space 2 minutes after 1.5 million records expired. An old server that joins during an election can stand for a missing one. |

## Leads of the changes for speed

Nobody has traced these. `wayfern-lab seeds --first SEED --count 1` runs a seed, which any change of the protocol may alter.

| Where | Lead |
|---|---|
| Seed 4374932 at `d1134e33` | `withdrawn_record_streamed` in a lookup that ends `UNAVAILABLE`. Three holders of v2 keep their copies, probably displaced ones as in [bug 462](bug-462-successor-streams-retained-records.md). |
| Seeds 4374434 and 4374615 at `97d59ac3` | `pacing_exceeded`: 1,012 and 1,231 requests of a provider in one second, against a limit of 1,000. Superseded attempts [back off](queued-stores.md), but nothing caps the requests. |
| Seed 4374414 at `97d59ac3` and `fc6a40cf` | `under_replicated`: two records have no holder among their closest servers of v1, after all 14 servers came back with new ids. |
| Seeds 4365131 and 4365399 at `b35194d8` | Two lookups time out on a page that never arrives. A client reaches no server for 10 s under cut links. |
| Seed 4373011 at `426717f7` | Half of the calls fail outside faults, and none on the parent commit. After faults of the coordinators, servers have no lease until the end, while 5% of the links are cut. |
| Runs at full size | [Costs that are not explained](where-the-time-goes.md#what-stands-in-the-way). |
| `saturated-waves.json` on 2 cores | 93% of the absent lookups were definite with [recovery's own share](recovery-share.md), and all before, in one run each. |
| 8 real servers, with repair every hour | Seen once: up to 31% of the `STORED` ids stayed `thin` for over 40 s. |
| `capacity.json` | Seen once in 7 runs: its fill left ids unconfirmed. |
| Tests | `TestBusyServersGetEachEntryAboutOnce` exceeds its bound on 1 of 8 other seeds, and `TestOverloadCostsOnlyTheExcess` passes by 5%. `TestDevnetDowngradeWaitsForStepBack` takes 67 s of its 120, and failed once at a load of over 200 on 32 cores, with stalls of the leader. |
