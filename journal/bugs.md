# Bugs

Each entry says who found the bug, how it showed, its cause, its fix and its tests. All finders were models. The [known issues](../README.md#known-issues) list what is still open.

| Bug | Subject | State |
|---|---|---|
| [1](bug-1-v1-writes-beyond-a-split.md) | a provider beyond a split wrote multihashes in new-only | fixed |
| [2](bug-2-hold-ends-at-write-grace.md) | the hold of a split ends before its records expire | partly fixed |
| [3](bug-3-staggered-splits.md) | small or staggered splits count as churn | partly fixed; every variant for the rest causes a worse bug |
| [4](bug-4-unlisted-holders.md) | a record on running but unlisted servers is missed | partly fixed; the rest shown impossible |
| [5](bug-5-stored-under-a-stale-policy.md) | a cut-off provider got STORED without a required keyspace | fixed |
| [6](bug-6-cut-off-old-reader.md) | a cut-off old reader followed a stale policy | partly fixed; the rest shown impossible |
| [7](bug-7-steps-on-the-wrong-side-of-the-gate.md) | steps on the wrong side of the gate | fixed for clients that the census has counted; the rest impossible, or tried and failed |
| [8](bug-8-lapse-under-overload.md) | a running provider's records lapsed under lasting overload | fixed |
| [9](bug-9-bulk-calls-at-scale.md) | bulk calls nearly stopped ending after a split | partly fixed |
| [10](bug-10-quorum-in-a-split.md) | a split lowered the write quorum | partly fixed |
| [11](bug-11-expiry-after-withdrawal.md) | a withdrawn record lapses earlier in one keyspace | fixed for withdrawals; open for a provider that stays offline |
| [12](bug-12-unavailable-without-a-fault.md) | UNAVAILABLE with no fault in progress | partly fixed; the rest tried and failed |
| [13](bug-13-restored-disks.md) | a restored disk vouched for writes that it had lost | fixed for files; shown impossible for snapshots |
| [14](bug-14-small-provider-only-in-v1.md) | a small provider that was only in v1 was NOT_FOUND | fixed |
| [15](bug-15-displaced-holders.md) | a displaced holder was overlooked once its successor was gone | fixed |
| [16](bug-16-mass-loss-blocks-absence.md) | a mass loss blocked absence until a waiver | partly fixed; the rest shown impossible |
| [17](bug-17-dead-ends.md) | dead ends after large losses | partly fixed; the rest shown impossible |
| [18](bug-18-open-membership.md) | anyone can join and lie | fixed by [admission](admission.md); the rest shown impossible |
| [19](bug-19-misplaced-conversions.md) | three colluding bridges misplaced records for good | partly fixed |
| [20](bug-20-forged-census.md) | servers or a relay can forge the census | fixed for large networks; the rest shown impossible |
| [21](bug-21-forced-prefixes-and-old-peers.md) | disclosures by fallback and by old peers | partly fixed; the rest shown impossible |
| [22](bug-22-stolen-server-key.md) | a stolen server key opens recorded datagrams | fixed |
| [23](bug-23-ipfs-interfaces.md) | a failed lookup looks like no providers in IPFS interfaces | fixed; the error handling of other software is a limit |
| [24](bug-24-incomplete-found.md) | FOUND can omit a provider | partly fixed; the rest shown impossible |
| [25](bug-25-stricter-models.md) | the models were stricter than the product | fixed |
| [26](bug-26-seed-dependent-tests.md) | tests that failed when random draws shifted | partly fixed; the rest tried and failed, or a matter of speed |
| [27](bug-27-miss-after-stored.md) | lookups on separate machines missed just after STORED | closed, no defect found |
| [28](bug-28-checker-excuses.md) | the checker excuses misses that the brief forbids | fixed |
| [29](bug-29-eased-scenarios.md) | scenarios were eased after they failed | partly fixed; the rest tried and failed |
| [30](bug-30-checker-blind-spots.md) | the checker cannot see some wrong answers | fixed |
| [31](bug-31-scattered-leases.md) | one Kubo reprovide made every store impossible to copy | fixed |
| [32](bug-32-missed-step.md) | a provider that missed a step renewed only one keyspace | fixed |
| [33](bug-33-paused-across-step.md) | a paused provider booked a renewal that it never sent | fixed |
| [34](bug-34-backoff-beyond-expiry.md) | a backoff outlasted the records' expiry | fixed |
| [35](bug-35-leave-abandons-former-keys.md) | a leave reported success without handing off former keys | fixed |
| [36](bug-36-moved-coordinator.md) | the former machine of a moved coordinator erased the live one's log | fixed |
| [37](bug-37-second-history.md) | a wiped minority of the coordinators founded a second history | fixed |
| [38](bug-38-leave-hides-rollback.md) | a graceful stop hid a rolled-back store | fixed |
| [39](bug-39-copied-server.md) | a copy of a server renewed beside the original | fixed |
| [40](bug-40-overlapping-replace.md) | overlapping replacements left the intersection of their lists | fixed |
| [41](bug-41-raised-lifetime-during-call.md) | a lifetime that rose during a call let its ids lapse | fixed |
| [42](bug-42-announces-use-renewal-reserve.md) | announces used up the lease quota's reserve for renewals | fixed |
| [43](bug-43-throttled-conversions.md) | a rate limit kept an old provider out of v2 | fixed |
| [44](bug-44-conversions-of-another-identity.md) | saved conversions failed under a new peer id | fixed |
| [45](bug-45-catalog-salvage.md) | deleting `WATERMARK` kept nothing of a catalog with one bad block | partly fixed |
| [46](bug-46-waiver-without-copy.md) | a waiver hid records that listed servers held | fixed |
| [47](bug-47-slow-clock.md) | expired leases were confirmed | fixed |
| [48](bug-48-sample-dropped-live-misses.md) | the sample dropped live misses | fixed |
| [49](bug-49-timer-survived-an-old-leader.md) | v2's horizon survived its emptying under an old leader | fixed |
| [50](bug-50-unverified-policy-check.md) | a starting provider wrote multihashes in new-only | fixed |
| [51](bug-51-revoked-operator.md) | replacing a coordinator restored a revoked operator key | fixed |
| [52](bug-52-urgent-reconcile.md) | urgent requests doubled a server's deferred keys | fixed |
| [53](bug-53-unbounded-sets.md) | one reply's key sets hung a server | fixed |
| [54](bug-54-padded-renewals.md) | four padded renewals filled the leader's lane | fixed |
| [55](bug-55-unlisted-copies.md) | a key that was never listed copied the stores | fixed |
| [56](bug-56-replay-undoes-replace.md) | a replayed provide call undid a replacement | fixed |
| [57](bug-57-starting-reader-read-v1.md) | a starting reader sent v1 prefixes in new-only | fixed |
| [58](bug-58-restart-ends-suspension.md) | a restart ended the suspension after a removal | fixed |
| [59](bug-59-shrink-across-twenty.md) | crossing 20 members lost sight of a holder | fixed |
| [60](bug-60-joins-of-small-keyspace.md) | joiners of a small keyspace proved absence without a copy | fixed |
| [61](bug-61-partial-looks-absent.md) | a partial list without a match was reported as absence | fixed |
| [62](bug-62-stale-found-not-partial.md) | a stale FOUND was not marked partial | fixed |
| [63](bug-63-paging-ended-early.md) | a distant reader never got some providers | fixed |
| [64](bug-64-partial-header.md) | lists that were cut short lacked their header | fixed |
| [65](bug-65-loopback-address.md) | an unresolved coordinator put 127.0.0.1 into every record | fixed |
| [66](bug-66-old-address.md) | readers kept getting an old address | fixed |
| [67](bug-67-reported-addresses-lost.md) | a restore, damage or a failed call replaced reported addresses with the default | fixed |
| [68](bug-68-address-record-withdrawn.md) | a replacement withdrew the address record for good | fixed |
| [69](bug-69-retried-call-addresses.md) | a retried provide call lost its addresses | fixed |
| [70](bug-70-unsaved-ids.md) | ids that were never saved were counted as unconfirmed | fixed |
| [71](bug-71-serials-after-fast-clock.md) | a restore reused serials after a fast clock | fixed |
| [72](bug-72-newcomers-counted-as-conversions.md) | newcomers during a split caused a phase step | fixed |
| [73](bug-73-dwell-survived-an-outage.md) | the forward dwell survived a coordinator outage | fixed |
| [74](bug-74-snapshot-transfer.md) | a large Raft snapshot never reached a coordinator | fixed |
| [75](bug-75-leader-cut-from-servers.md) | a leader that reached only the coordinators stalled the network | fixed |
| [76](bug-76-flapping-follower.md) | one flapping follower stopped all removals | fixed |
| [77](bug-77-overlapping-leaves.md) | one call of `prepare-downgrade` undid another, or a stop | fixed |
| [78](bug-78-long-lease-blocks-copies.md) | one lease of an earlier lifetime blocked every copy | fixed |
| [79](bug-79-copy-on-slow-link.md) | a catch-up over 2 Mbit/s never stored a page | fixed |
| [80](bug-80-full-server-with-gap.md) | a full server with a gap never freed space | partly fixed |
| [81](bug-81-full-servers-lose-authority.md) | full servers never regained authority after a removal | fixed |
| [82](bug-82-writer-quota-blocks-copies.md) | `max_entries_per_writer` blocked a catch-up | fixed |
| [83](bug-83-irreversible-parameters.md) | `network set` accepted values that could never be undone | fixed |
| [84](bug-84-wiped-coordinator-with-old-file.md) | a wiped coordinator whose file listed no present coordinator never returned | fixed |
| [85](bug-85-empty-seeds.md) | a wiped coordinator left new clients without seeds | fixed |
| [86](bug-86-table-footer-panic.md) | one flipped bit in a table's footer panicked every start | fixed |
| [87](bug-87-upgrade-after-rollback.md) | after a rollback, the next upgraded server was unready for H | fixed |
| [88](bug-88-split-refused-reachable-records.md) | a split made a reader refuse reachable records | fixed |
| [89](bug-89-reply-source-address.md) | replies left from another address than the one that was called | fixed |
| [90](bug-90-busy-server-stays-listed.md) | an unreachable server that made many lookups stayed listed | fixed |
| [91](bug-91-id-twice-in-a-stream.md) | an id with two serials failed its stream's batch | fixed |
| [92](bug-92-open-pipe.md) | a list on an open pipe hid the peer's error | fixed |
| [93](bug-93-raised-lifetime-burst.md) | a raised lifetime renewed whole catalogs at once | fixed |
| [94](bug-94-lowered-lifetime-first-call.md) | the first call after a lowered lifetime stored nothing | fixed |
| [95](bug-95-bridges-returned-one-page.md) | an old reader got only 64 providers through bridges | fixed |
| [96](bug-96-mirrored-content-prefix.md) | with mirrored content, a reader's prefix matched one key | fixed |
| [97](bug-97-timeout-in-the-queue.md) | a call's timeout left out its wait in the queue | fixed |
| [98](bug-98-stream-counts.md) | an interrupted stream reported no accepted ids | fixed |
| [99](bug-99-longest-timeout-overflowed.md) | the longest timeout ended a lookup at once | fixed |
| [100](bug-100-exit-code-429.md) | find exited 1 on a 429 | fixed |
| [101](bug-101-list-panic.md) | a list that ended early logged a panic | fixed |
| [102](bug-102-replace-misses-queued-call.md) | a replacement missed a queued call | fixed |
| [103](bug-103-long-timeout-was-shed.md) | shedding ended lookups with a long timeout | fixed |
| [104](bug-104-leave-overruns-timeout.md) | `Leave` outlasted its timeout | fixed |
| [105](bug-105-full-disk-is-unreadable.md) | a holder with a full disk pushed nothing | fixed |
| [106](bug-106-hold-ends-early.md) | a join or a brief return ended the hold of a split | fixed |
| [107](bug-107-full-subnet.md) | a subnet of dead members admitted no replacement | fixed |
| [108](bug-108-raised-lease.md) | raising `membership_lease` stopped all confirmations | fixed |
| [109](bug-109-failed-reopens-use-space.md) | failed reopens used up the space that was freed | fixed |
| [110](bug-110-unsynced-configuration.md) | a loss of power soon after `init` emptied both TOML files | fixed |
| [111](bug-111-duplicate-unlists-original.md) | the stop of a refused duplicate unlisted the original | fixed |
| [112](bug-112-address-selection.md) | many ports of one host displaced the only other address | fixed |
| [113](bug-113-accept-weights.md) | the weights of Accept were ignored | fixed |
| [114](bug-114-unreplaced-count.md) | returning servers counted as replacements | fixed |
| [115](bug-115-lease-quota-not-reported.md) | servers at `max_lease_bytes` were shown as healthy | fixed |
| [116](bug-116-status-page-figures.md) | the status page showed four wrong things | fixed |
| [117](bug-117-addresses-after-close.md) | SetProviderAddresses wrote to the directory after Close | fixed |
| [118](bug-118-queue-full-after-first-chunk.md) | Provide returned ErrQueueFull after it had saved ids | fixed |
| [119](bug-119-dual-stack-address.md) | a coordinator's restart put an IPv6 address into the records of an IPv4 socket | fixed |
| [120](bug-120-kubo-drops-failed-calls.md) | Kubo drops the blocks that it announces while its client is down | fixed |
| [121](bug-121-slow-listing.md) | provide list was cut off for a slow reader | fixed |
| [122](bug-122-empty-list-among-several.md) | an empty list beside another withdrew its ids | fixed |
| [123](bug-123-bulk-blocks-renewal.md) | a long bulk announce stopped the renewal of earlier ids | fixed |
| [124](bug-124-second-step-burst.md) | a step back and forward resent whole regions at once | fixed |
| [125](bug-125-conversion-burst.md) | an old provider converts its whole catalog at once at a phase step | fixed |
| [126](bug-126-devnet-orphan.md) | a killed devnet up left a peer that nothing could stop | fixed |
| [127](bug-127-damaged-options-file.md) | a damaged `OPTIONS` file prevented every start | fixed |
| [128](bug-128-removal-then-disk-loss.md) | a disk loss just after `remove-coordinator` ended all elections | fixed |
| [129](bug-129-address-change-without-quorum.md) | an address change could leave no quorum | fixed |
| [130](bug-130-single-coordinator-moved.md) | a single coordinator that moved at once was never found again | fixed |
| [131](bug-131-waiting-withdrawal.md) | a waiting withdrawal undid a later stream | fixed |
| [132](bug-132-restarts-fill-key-quota.md) | 64 restarts of a provider without a data directory fill its key quota | fixed |
| [133](bug-133-longer-path.md) | a longer path makes a reader refuse its own lookups | fixed |
| [134](bug-134-released-servers-blocked-announces.md) | released servers blocked announces without coordinators | fixed |
| [135](bug-135-withdrawals-blocked-the-mark.md) | withdrawals kept v2 from becoming complete | fixed |
| [136](bug-136-step-back-stayed-in-prefer-new.md) | step-back stayed in prefer-new while v1 writes stopped | fixed |
| [137](bug-137-join-before-removal.md) | a join before the removal of cut-off holders prevents their hold | fixed |
| [138](bug-138-wiped-suspect-ends-hold.md) | a suspect that returns with an empty store ends the hold of two others | fixed |
| [139](bug-139-crash-after-leave.md) | servers that crash just after another has left wait for it | fixed |
| [140](bug-140-secondary-address-stays-listed.md) | a busy unreachable server that advertises a secondary address stays listed | fixed |
| [141](bug-141-streak-of-a-former-gate.md) | a dwell measured against a former gate caused a step | fixed |
| [142](bug-142-displaced-from-the-sample.md) | other providers' misses displaced a live provider from the sample | fixed |
| [143](bug-143-former-lifetime-in-a-new-catalog.md) | a catalog created after a raised lifetime did not open in the previous release | fixed |
| [144](bug-144-retry-behind-long-transfer.md) | renewals and new addresses waited for a resumed announce | fixed |
| [145](bug-145-stale-schedule-after-downgrade.md) | a downgraded provider filled v2 at once at the phase step | fixed |
| [146](bug-146-waiting-replacements.md) | waiting replacements ran in random order, or hung | fixed |
| [147](bug-147-unknown-flag-panic.md) | a Renew or Grant with an unknown flag crashed its receiver | fixed |
| [148](bug-148-writes-refused-in-an-outage.md) | without coordinators, 6 silent replicas make the others refuse writes | fixed |
| [149](bug-149-slow-recovery.md) | recovery from mass faults overloads the servers | partly fixed; the rest tried and failed |
| [150](bug-150-renewals-stall.md) | a running provider stops renewing | fixed |
| [151](bug-151-return-to-the-coordinators.md) | suspects that regained only the coordinators lost their hold | fixed |
| [152](bug-152-catalog-check-of-earlier-servers.md) | servers of an earlier release ended the check of a restored catalog | fixed |
| [153](bug-153-empty-catalog-unchecked.md) | a provider that had lost its catalog kept the address of the lost run | fixed |
| [154](bug-154-full-key-without-leases.md) | an id whose key was full got no renewal that sends only leases | fixed |
| [155](bug-155-withdrawal-misses-buffered-ids.md) | a withdrawal missed ids that a running call had received | fixed |
| [156](bug-156-short-stream-converts-all.md) | a short stream made an old provider convert its whole catalog at once | fixed |
| [157](bug-157-former-machine-keeps-callers.md) | a moved coordinator's former machine kept the servers that had its address | fixed |
| [158](bug-158-stalled-request-bodies.md) | stalled request bodies failed a valid provide call | fixed |
| [159](bug-159-distant-original.md) | a copy took the listing of a distant server | fixed |
| [160](bug-160-membership-state-format.md) | a field was added to a stored format without a new version | fixed |
| [161](bug-161-pages-from-every-replica.md) | a reader on a slow link never got most providers of a long list | partly fixed |
| [162](bug-162-requests-after-their-deadline.md) | a resumed provider sent expired requests, with multihashes, in new-only | fixed |
| [163](bug-163-former-machine-of-a-single-coordinator.md) | the former machine of a single coordinator led a second history | fixed |
| [164](bug-164-stale-copy-of-one-of-two.md) | an outdated copy of one of two coordinators ended all elections | fixed |
| [165](bug-165-attempts-spent-on-coordinators.md) | a server that was cut off from all coordinators lost its lease | fixed |
| [166](bug-166-probes-among-stopped-replicas.md) | a lookup was unavailable just after its replica set had stopped | fixed |
| [167](bug-167-fill-after-paced-conversions.md) | an old provider took more than an interval to fill v2 | fixed |
| [168](bug-168-revision-revives-policy-check.md) | a raised heartbeat interval revived an expired policy check | fixed |
| [169](bug-169-policy-of-another-network.md) | a saved policy of another network was trusted | fixed |
| [170](bug-170-hold-blocks-the-sample.md) | a hold kept v2 from becoming complete | fixed |
| [171](bug-171-started-search-reads-v1.md) | a lookup that had started in v1 kept reading there in new-only | fixed |
| [172](bug-172-collision-lists-a-range.md) | a collision of short IDs made a joiner list a whole range | fixed |
| [173](bug-173-step-beside-suspects.md) | a step required a keyspace that its suspects kept from confirming | fixed |
| [174](bug-174-joins-end-an-untimed-hold.md) | joins ended the hold of suspects that still took writes | fixed |
| [175](bug-175-lowered-grace-ends-holds.md) | a lowered write grace ended all holds at once | fixed |
| [176](bug-176-relay-outlasts-deadline.md) | a relay repeated a request after its caller's deadline | fixed |
| [177](bug-177-page-resends-the-catalog.md) | a renewal that resent its page stopped all later renewals | fixed |
| [178](bug-178-unsaved-conversion.md) | an old provider's latest id was not renewed during an outage | fixed |
| [179](bug-179-catalog-downgrade.md) | a catalog did not go back to an earlier release when the upgrade step said so | fixed |
| [180](bug-180-writes-after-a-leave.md) | servers that had left took writes after a restart beyond a split | fixed |
| [181](bug-181-refreshed-file-drops-policy.md) | a newer network file made a peer discard its saved policy | fixed |
| [182](bug-182-leases-behind-stores.md) | a fragmented catalog's renewals waited behind new records | fixed |
| [183](bug-183-one-way-link-ends-hold.md) | a one-way link ends the hold of servers that still take writes | fixed |
| [184](bug-184-lowered-lifetime-in-a-split.md) | a lifetime that was lowered during a split shortened its hold | fixed |
| [185](bug-185-offline-report.md) | a report from an offline host left only loopback in its records | fixed |
| [186](bug-186-error-of-a-long-list.md) | `provide` hid the error of its peer during a long list | fixed |
| [187](bug-187-commands-beside-suspects.md) | an operator command left a required keyspace without its write quorum | fixed |
| [188](bug-188-downgrade-in-an-outage.md) | a failed downgrade kept a server out of the write quorum | fixed |
| [189](bug-189-late-leases-keep-addresses.md) | leases from beyond a lowered lifetime's retention kept a former address | fixed |
| [190](bug-190-v1-positions-under-an-unchecked-policy.md) | a provider with an unchecked policy showed v1 positions of new ids | fixed |
| [191](bug-191-interrupted-transfers-never-finish.md) | a transfer that kept being interrupted never finished | fixed |
| [192](bug-192-deferred-pages-after-a-stopped-search.md) | a lookup waited for the fetches of a search that had stopped | fixed |
| [193](bug-193-shortened-long-timeout.md) | overload refused lookups with a timeout just above 10 s | fixed |
| [194](bug-194-full-send-buffer-stalls-the-loop.md) | a full send buffer stalled the event loop | fixed |
| [195](bug-195-pins-on-one-line.md) | pins that were joined on one line counted as one | fixed |
| [196](bug-196-race-in-a-canceled-listing.md) | a canceled `ListProvided` had a data race | fixed |
| [197](bug-197-default-address-on-ipv6.md) | a default Go client published no address in an IPv6 network | fixed |
| [198](bug-198-largest-timeout.md) | the largest `--timeout` expired at once | fixed |
| [199](bug-199-lowered-intervals.md) | a lowered interval left the longer timers running | fixed |
| [200](bug-200-policy-from-an-old-leader.md) | a `wayfern-v1` leader reported a policy before it was enforced | fixed |
| [201](bug-201-final-lease-hides-a-provider.md) | a complete list lacked a provider that had provided its id again | fixed |
| [202](bug-202-fill-slower-than-the-leases.md) | records lapse if a fill is slower than their leases | fixed |
| [203](bug-203-restart-ends-the-pacing-of-a-fill.md) | a restart after one failed page sent a whole fill at once | fixed |
| [204](bug-204-restart-forgets-the-former-lifetime.md) | a restart around a raise of the lifetime renewed the whole catalog at once | fixed |
| [205](bug-205-leavers-pass-a-listing-check.md) | servers that had left let others pass a listing check | fixed |
| [206](bug-206-retention-ends-at-the-heal.md) | a retention ended before the records from beyond a split had expired | fixed |
| [207](bug-207-status-names-a-dropped-keyspace.md) | the status required v2 while providers confirmed in v1 alone | fixed |
| [208](bug-208-expired-losses-hold-keys.md) | losses whose records have expired hold keys together with one suspect | fixed |
| [209](bug-209-no-push-after-a-failed-handoff.md) | a server whose handoff had failed pushed its records late | fixed |
| [210](bug-210-retained-rotation-unpaced.md) | ids added during a fill of v1 later reached v2 without pacing | fixed |
| [211](bug-211-restored-leavers-take-writes.md) | restored servers that had left take writes beyond a split | fixed for files; tried and failed for snapshots |
| [212](bug-212-joins-before-a-late-removal.md) | joins before a late removal end the hold of a listing quorum | fixed |
| [213](bug-213-election-extends-a-hold.md) | after an election, the hold of three crashes may never end | partly fixed; the rest tried and failed |
| [214](bug-214-early-response-lost.md) | a slow caller that was still sending lost the API's response | fixed |
| [215](bug-215-empty-start-voids-the-disk.md) | a start without the Raft directory made the intact one stale | fixed |
| [216](bug-216-offline-host-gains-an-address.md) | an address that an offline host gained replaced its real one | fixed |
| [217](bug-217-adapter-publishes-loopback.md) | a short link outage left a libp2p host's records with only loopback | fixed |
| [218](bug-218-lost-address-ignores-revisions.md) | a lost address stayed for the file's record lifetime | fixed |
| [219](bug-219-monitoring-ignores-suspects.md) | monitoring showed a healthy network while suspects prevented all writes | fixed |
| [220](bug-220-quota-metric-ignores-leases.md) | no alert fired for stores at their lease quota | fixed |
| [221](bug-221-grown-network-refuses-a-damaged-log.md) | a coordinator of a grown network refused to replace its damaged log | fixed |
| [222](bug-222-retained-rotation-stalls.md) | one unconverted id stalled the renewal of v2 after a step back | fixed |
| [223](bug-223-sweep-skips-running-page.md) | a deferred sweep skipped the running page of a fill | fixed |
| [224](bug-224-restart-unpaces-v1-fill.md) | a restart after one failed page sent a whole fill of v1 at once | fixed |
| [225](bug-225-catalog-check-sends-v1-offset.md) | the check of a catalog showed v1 positions of new ids | fixed |
| [226](bug-226-downgrade-converts-at-once.md) | a downgraded provider converted its whole catalog at once | fixed |
| [227](bug-227-stalled-log.md) | a stalled log stopped a provider, and no alert fired | fixed |
| [228](bug-228-status-of-a-stalled-disk.md) | statuses hid a stalled disk | fixed |
| [229](bug-229-remedy-deletes-the-catalog.md) | an error told the operator to delete the only catalog | fixed |
| [230](bug-230-bridges-displace-the-routed-address.md) | container bridges displaced a host's only reachable address | fixed |
| [231](bug-231-new-only-misses-its-time.md) | the step to new-only came too late in `faults.json` | fixed |
| [232](bug-232-unresolved-neighbors-fill-the-send-buffer.md) | packets for powered-off hosts filled the send buffer | fixed |
| [233](bug-233-leader-losses-add-suspects.md) | servers that crashed with the leader joined an earlier hold | fixed |
| [234](bug-234-filtered-stream-keeps-former-addresses.md) | a filtered stream ended with a provider's former addresses, unmarked | fixed |
| [235](bug-235-withdrawal-during-v1-fill.md) | a record that is withdrawn during a fill of v1 is NOT_FOUND before its expiry | fixed |
| [236](bug-236-lowered-probe-interval-delays-provider.md) | a provider kept waiting for a former, longer probe interval | fixed |
| [237](bug-237-brief-listing-ends-a-hold.md) | a brief listing ended the hold of a listing quorum | fixed |
| [238](bug-238-step-lifts-the-rate-of-a-first-announce.md) | the step to new-only lifted the rate limit of a first announce | fixed |
| [239](bug-239-failed-renewal-postpones-a-fill.md) | a failed renewal postponed the deadline of a fill | fixed |
| [240](bug-240-failed-best-effort-write-starts-no-fill.md) | a failed best-effort write started no fill | fixed |
| [241](bug-241-second-address-of-a-name.md) | every timeout moved a peer to a name's unused address | fixed |
| [242](bug-242-poll-overtakes-a-flight.md) | a test of the first contact failed under load | fixed |
| [243](bug-243-pass-with-a-missed-target.md) | `wayfern-lab run` printed PASS for a failed scenario | fixed |
| [244](bug-244-compaction-after-a-failed-open.md) | a process that lacked descriptors crashed while it reopened a store | fixed |
| [245](bug-245-unused-address-in-a-dns-outage.md) | a DNS outage kept a process at the unused address of a name | fixed |
| [246](bug-246-damaged-log-and-revisions.md) | a coordinator of a grown network refused to start without its log and its revisions | fixed |
| [247](bug-247-offline-link-local-host.md) | an offline host lost its link-local address from all records | fixed |
| [248](bug-248-unready-reason-after-a-departure.md) | `/readyz` blamed the coordinators after `prepare-downgrade` | fixed |
| [249](bug-249-unix-address-hides-a-provider.md) | Helia omitted a provider that had a `/unix` address | fixed |
| [250](bug-250-live-host-answered-once.md) | a test of the send buffer failed under load | fixed |
| [251](bug-251-confirmation-covers-later-losses.md) | a confirmation covered losses that its preview had not shown | fixed |
| [252](bug-252-declaration-lost-with-the-leader.md) | a change of leader voided `declare-crashed` | fixed |
| [253](bug-253-retired-coordinator-never-returns.md) | a retired coordinator could not be listed again | fixed |
| [254](bug-254-restart-forgets-the-catalog-check.md) | a restart before the catalog check kept a lost run's address | fixed |
| [255](bug-255-disk-loss-during-a-replacement.md) | a disk loss during `replace-coordinator` ended all elections | fixed |
| [256](bug-256-refused-command-stays-valid.md) | a refused command could be replayed later | fixed |
| [257](bug-257-lapsed-change-reported-as-committed.md) | a lapsed change was reported as committed | fixed |
| [258](bug-258-region-splits-end-a-hold.md) | splits of a region ended the hold of a listing quorum | fixed |
| [259](bug-259-repair-renews-another-region.md) | repair renewed the records of suspects whose hold had ended | partly fixed |
| [260](bug-260-sibling-suspects-are-never-cleared.md) | suspects of sibling regions counted as one listing quorum | fixed |
| [261](bug-261-status-omits-catalog-errors.md) | the provider's status named no cause for a full or stalled catalog | fixed |
| [262](bug-262-wiped-holder-in-another-region.md) | a wiped holder did not count after its region had split | fixed |
| [263](bug-263-wiped-holder-before-a-late-removal.md) | a wiped holder did not count after elections | fixed |
| [264](bug-264-sample-asks-former-replicas.md) | the completeness sample asked replicas that had left | fixed |
| [265](bug-265-conversions-on-a-slow-link.md) | an old provider on a slow link never converted a long list | fixed |
| [266](bug-266-sample-behind-a-partition.md) | the sample passed while only unreachable old servers had the records | fixed |
| [267](bug-267-step-back-during-an-automatic-one.md) | `step-back` during an automatic step back went back two phases | fixed |
| [268](bug-268-throttle-wait-outlasts-a-fill.md) | a wait at a low rate outlasted the deadline of a fill | fixed |
| [269](bug-269-downgrade-with-pending-ids.md) | a provider that was downgraded during a retry lost its records | fixed |
| [270](bug-270-failed-restore-keeps-running.md) | a coordinator that could not read its snapshot panicked | fixed |
| [271](bug-271-hold-is-lost-with-its-successors.md) | a hold ended with the few servers that had it | fixed |
| [272](bug-272-wiped-holder-leaves.md) | a wiped holder did not count after a graceful stop | fixed |
| [273](bug-273-announce-ignores-packet-loss.md) | a bulk announce flooded an uplink with a short queue | fixed |
| [274](bug-274-retry-leaves-its-expiry-to-a-fill.md) | a retry that left its ids to a fill of v1 postponed their deadline | fixed |
| [275](bug-275-unstable-path-taken-for-overload.md) | an unstable path makes a reader refuse its own lookups | fixed |
| [276](bug-276-servers-of-another-address-family.md) | servers that advertise IPv6 degrade a network of IPv4 peers | fixed |
| [277](bug-277-restart-discards-conversions.md) | a restart discarded the conversions of an unfinished list | fixed |
| [278](bug-278-conversions-outlast-their-timeout.md) | an old provider's concurrent calls outlast their timeout in an outage | fixed |
| [279](bug-279-simulated-multihash-leak.md) | a server's unsigned claim of a lease let a provider send multihashes in new-only | fixed |
| [280](bug-280-simulated-step-below-the-gate.md) | a step after an outage missed a client that had not rejoined | fixed |
| [281](bug-281-simulated-record-stays-unavailable.md) | a simulated stored record stayed unavailable to old readers | fixed |
| [282](bug-282-unprepared-downgrade-ends-a-hold.md) | a downgrade without a handoff counted as no loss | fixed |
| [283](bug-283-replaced-disk-is-judged-late.md) | a disk that was replaced after two expiries caused no hold | fixed |
| [284](bug-284-leave-precedes-the-handoff.md) | a crash during a leave hid a record in a split | partly fixed |
| [285](bug-285-keyspaces-admit-different-servers.md) | each keyspace admitted different servers of a full subnet | fixed |
| [286](bug-286-hold-renewals-are-dropped.md) | a hold could end after 1 h instead of 49 h | fixed |
| [287](bug-287-proxy-looks-local.md) | a proxy on the peer's host gave every caller admin access | fixed |
| [288](bug-288-wrong-base-url.md) | a wrong base URL looked like no providers | fixed |
| [289](bug-289-connections-exhaust-descriptors.md) | idle connections used up the descriptors of the store | fixed |
| [290](bug-290-cut-off-pipe-withdraws.md) | a list that was cut off in a pipe withdrew live ids | partly fixed |
| [291](bug-291-no-content-address.md) | `provide` did not say that its records lack a content address | fixed |
| [292](bug-292-kubo-configurations.md) | the manual's Kubo configuration published no IPNS record, and a DHT router stopped its announces | fixed |
| [293](bug-293-silent-provide-refusals.md) | refused provide calls left no trace | fixed |
| [294](bug-294-small-interface-faults.md) | smaller faults of the routing API, lists and signals | fixed |
| [295](bug-295-copy-splits-without-a-view.md) | a copy that split after a reincarnation crashed its server | fixed |
| [296](bug-296-every-store-error-is-a-write-error.md) | a failed read or one provider's quota counted as a full store | fixed |
| [297](bug-297-leave-retries-without-a-backoff.md) | a refused leave repeated its requests without a backoff | fixed |
| [298](bug-298-reason-omits-missing-page.md) | the reason of an UNAVAILABLE reported a quorum | fixed |
| [299](bug-299-fragmented-leases-slow-reads.md) | withdrawals of scattered ids slowed every lookup and stalled repair | fixed |
| [300](bug-300-probes-time-out-in-a-cold-start.md) | the first probes of an overloaded cold start time out | fixed |
| [301](bug-301-connector-withdraws-returned-blocks.md) | the connector withdrew blocks that Kubo had again | fixed |
| [302](bug-302-status-shows-an-unenforced-policy.md) | the status names v1 as required before providers write it | fixed |
| [303](bug-303-saturated-waves-got-worse.md) | upgrade waves on saturated cores fail worse than at `9970e67` | fixed |
| [304](bug-304-no-leader-on-slow-disks.md) | coordinators on slow disks had no leader | partly fixed |
| [305](bug-305-push-without-a-credential.md) | a refused push was not repeated with the credential | fixed |
| [306](bug-306-history-calls-never-end.md) | servers asked the coordinators about former keys until the horizon | fixed |
| [307](bug-307-uncompared-records-were-confirmed.md) | a renewal confirmed records that no server had | fixed |
| [308](bug-308-leases-with-one-sequence.md) | two leases with one sequence number blocked every copy | fixed |
| [309](bug-309-mass-stop-leaves-filter-gaps.md) | a graceful stop of most replicas leaves gaps in the key filters | fixed |
| [310](bug-310-planted-prekeys.md) | a stolen server key opened reads that went to a planted prekey | fixed |
| [311](bug-311-slow-first-provider-after-a-crash.md) | stored content is slow for 10 s after a crash under load | partly fixed |
| [312](bug-312-slow-verification-after-saturated-waves.md) | absence returns late after waves on saturated cores | partly fixed |
| [313](bug-313-faults-scenario-got-worse.md) | `faults.json` fails worse than at `9970e67` | partly fixed |
| [314](bug-314-copied-deadline-without-a-limit.md) | a copied record could bring a deadline of any length | fixed |
| [315](bug-315-colluders-win-a-disputed-check.md) | colluding bridges could win a disputed check of their conversions | fixed |
| [316](bug-316-prefetch-sends-a-v1-prefix.md) | a prefetch sent v1 the prefix of stored content | fixed |
| [317](bug-317-late-renewal-prevents-a-hold.md) | one late renewal keeps three simultaneous crashes from causing a hold | fixed |
| [318](bug-318-silent-sources-use-all-retries.md) | retries of removed sources kept a lookup from seeing a closed gap | fixed |
| [319](bug-319-status-requires-a-dropped-keyspace.md) | the status required v2 after a step back had dropped it | fixed |
| [320](bug-320-false-lease-confirms-a-refusal.md) | a false lease confirms a refusal after a step back | fixed |
| [321](bug-321-unanswered-query-postpones-withdrawals.md) | one unanswered query postponed withdrawals | fixed |
| [322](bug-322-short-lists-are-refused.md) | a list with a short timeout is refused in part during a coordinator outage | fixed |
| [323](bug-323-restored-catalog-drops-accepted-id.md) | a restored catalog dropped an id that it had accepted | fixed |
| [324](bug-324-row-taken-for-a-comment.md) | a CSV row that starts with "#" was skipped silently | fixed |
| [325](bug-325-joined-lines.md) | a list without its line ends counted as its first CID | fixed |
| [326](bug-326-pipe-guard-counts-wrong-ids.md) | the guard of a replacement from a pipe counted the wrong ids | fixed |
| [327](bug-327-ignored-query-parameters.md) | an unknown query parameter changed what was withdrawn | fixed |
| [328](bug-328-withdrawals-block-renewals.md) | scattered withdrawals made a provider's other records lapse | fixed |
| [329](bug-329-connector-withdraws-topics.md) | the connector withdrew the records of pubsub topics | fixed |
| [330](bug-330-restore-loses-the-addresses.md) | a provider that was restored on a new disk announced a loopback address | fixed |
| [331](bug-331-withdrawal-misses-earlier-claims.md) | a withdrawal left the earlier claims of its id | fixed |
| [332](bug-332-withdrawal-skips-v2.md) | a withdrawal skipped v2 after a step back or a downgrade | fixed |
| [333](bug-333-withdrawal-skips-v1-after-restart.md) | a provider that stopped after an announce forgot its v1 copies | fixed |
| [334](bug-334-failed-walk-confirms-withdrawal.md) | a withdrawal that reached no server counted as confirmed | fixed |
| [335](bug-335-pages-omit-withdrawals.md) | a complete result had a record whose withdrawal no page showed | fixed |
| [336](bug-336-later-claims-block-withdrawals.md) | ids that were provided again kept their withdrawal pending | fixed |
| [337](bug-337-withdrawal-waits-behind-bulk.md) | one withdrawal waited minutes behind a bulk one | fixed |
| [338](bug-338-repair-stops-at-a-full-store.md) | repair brought no withdrawal to a full server | fixed |
| [339](bug-339-group-misses-queued-ids.md) | withdrawing or replacing a group missed its queued ids | fixed |
| [340](bug-340-restore-after-a-changed-lifetime.md) | a restore provided withdrawn ids after a change of record_lifetime | fixed |
| [341](bug-341-full-subnet-hides-old-clients.md) | the later clients of a large subnet were not counted | fixed |
| [342](bug-342-raised-retention-forgets-clients.md) | a changed retention forgot old clients early | fixed |
| [343](bug-343-nat-rebinding-fails-relayed-calls.md) | a relayed call failed after a NAT rebinding | fixed |
| [344](bug-344-departed-peers-open-a-gate.md) | peers that had left counted for a step | fixed |
| [345](bug-345-caches-renew-each-other.md) | two cached gateways kept a withdrawn record for ever | fixed |
| [346](bug-346-caches-serve-expired-records.md) | expired records were served, and healthy streams aborted | fixed |
| [347](bug-347-cut-listing-looks-complete.md) | a cut listing and a partial lookup looked complete | fixed |
| [348](bug-348-upstream-hides-records.md) | upstream routers hid signed and newer records | fixed |
| [349](bug-349-connector-addresses-and-missing-blocks.md) | the connector kept a dead address, and stopped at a missing block | fixed |
| [350](bug-350-status-requires-a-dropped-keyspace.md) | the status required a keyspace that providers had dropped | fixed |
| [351](bug-351-shared-prekey-repeats-nonces.md) | a copied prekey made a client repeat a key and nonce | fixed |
| [352](bug-352-withdrawn-entries-stall-reads.md) | the withdrawn entries of one key stalled all reads | fixed |
| [353](bug-353-full-filter-spreads.md) | one full key filter spread to its whole region | fixed |
| [354](bug-354-refused-ids-keep-withdrawal-pending.md) | the withdrawal of refused ids never ended | fixed |
| [355](bug-355-withdrawal-waits-for-departed-v2.md) | withdrawals stayed pending for good after v2's last server had left | fixed |
| [356](bug-356-fragmented-renewal-stalls-writes.md) | a fragmented renewal stalled all writes | fixed |
| [357](bug-357-abandoned-withdrawals-stay-queued.md) | withdrawals whose callers had left stayed queued without a bound | fixed |
| [358](bug-358-concurrent-lists-send-each-others-ids.md) | concurrent lists each send the ids of all others | fixed |
| [359](bug-359-withdrawn-keys-truncate-replies.md) | a bulk withdrawal slowed every lookup | fixed |
| [360](bug-360-lowered-lifetime-disables-filters.md) | joiners had no filter coverage after a lowered lifetime | fixed |
| [361](bug-361-small-past-disables-filters.md) | a network that had been small had no filter coverage | fixed |
| [362](bug-362-unreadable-block.md) | one unreadable block kept a server out for good | fixed |
| [363](bug-363-expiry-fills-disk.md) | the expiry of records filled a disk | fixed |
| [364](bug-364-damaged-store-fills-disk.md) | a damaged store's files filled the disk | fixed |
| [365](bug-365-postponed-merges-stall-writes.md) | postponed merges ended in a write stall | fixed |
| [366](bug-366-rebuild-forgets-admissions.md) | a rebuild without a disk refused every server | fixed |
| [367](bug-367-return-step-cannot-work.md) | the changelog's return to an earlier release could not work | fixed |
| [368](bug-368-tainted-node-blocks-pods.md) | half of the manifest's servers stayed Pending beside a tainted node | fixed |
| [369](bug-369-loops-multiply-requests.md) | loops of routers multiplied requests | fixed |
| [370](bug-370-lost-connection-is-reused.md) | a lost connection to a router was used without end | fixed |
| [371](bug-371-lists-stall.md) | long lists stalled behind nginx, and for callers that send before they read | fixed |
| [372](bug-372-waiver-leaves-holds.md) | after a site loss, the command that the status named changed nothing | fixed |
| [373](bug-373-operator-calls-use-no-relay.md) | an operator's calls used no relay | fixed |
| [374](bug-374-backup-and-restore-faults.md) | six faults of backup and restore | fixed |
| [375](bug-375-group-counts-and-padded-car.md) | wrong counts of groups, and a refused CAR file | fixed |
| [376](bug-376-documents-contradict-each-other.md) | the documents contradicted each other | fixed |
| [377](bug-377-catch-up-does-not-end.md) | catch-up does not end at full size | partly fixed |
| [378](bug-378-failure-at-peak-traffic.md) | a failure at peak traffic halves the answers | partly fixed |
| [379](bug-379-no-recovery-from-a-power-loss.md) | absence does not recover after all servers lose power | partly fixed |
| [380](bug-380-many-small-providers.md) | bulk announces of many small providers are slow | partly fixed |
| [381](bug-381-cliff-at-the-capacity.md) | a small loss of CPU time costs half of the answers at the capacity | partly fixed |
| [382](bug-382-outdated-routes-cost-leases.md) | a series of broken links cost leases | fixed |
| [383](bug-383-newcomer-stands-for-a-missing-client.md) | a client that appears stands for a missing one of its version | open |
| [384](bug-384-leader-clock-sets-retained-expiry.md) | the leader's clock alone set the retained expiry | fixed |
| [385](bug-385-withdrawal-without-entry-is-not-copied.md) | a withdrawal without its entry is not copied to new replicas | open |
| [386](bug-386-restored-old-provider-misses-v2-withdrawals.md) | a restored old provider in serve-both missed withdrawals that only v2 had | partly fixed |
| [387](bug-387-unadmitted-bridges.md) | old peers trusted bridges that were never admitted | fixed |
| [388](bug-388-restored-provider-skips-v1-withdrawal.md) | a restored provider did not withdraw its records in v1 | fixed |
| [389](bug-389-certificates-of-unlisted-servers.md) | certificates of servers that never joined were recorded | fixed |
| [390](bug-390-unsynced-data-directory.md) | a new data directory was never synced | fixed |
| [391](bug-391-specific-listen-splits-ip-versions.md) | a peer that listened on one address could not call the other IP version | fixed |
| [392](bug-392-founding-admits-both-families.md) | a new network admitted servers of both IP versions | fixed |
| [393](bug-393-slow-callback-gets-expired-records.md) | a slow caller of the Go API got expired records | fixed |
| [394](bug-394-default-address-stays-ipv4.md) | a default provider address stayed at a lost IPv4 address | fixed |
| [395](bug-395-replay-restores-address-record.md) | a replayed provide call restored a withdrawn address record | fixed |
| [396](bug-396-fast-clock-escapes-revocation.md) | a certificate from a fast clock survived its revocation | fixed |
| [397](bug-397-fast-clock-ends-a-pass.md) | one server with a fast clock ended a blocked conversion pass | fixed |
| [398](bug-398-requests-outwait-a-pending-index.md) | requests waited for a pending index beyond their timeout | fixed |
| [399](bug-399-corrupt-rows-log-their-keys.md) | the error of a corrupt row had its key | fixed |
| [400](bug-400-bridge-clock-omits-a-provider.md) | a bridge's clock removed a provider from a complete result | fixed |
| [401](bug-401-slow-clock-shortens-withdrawal.md) | a slow clock gave a withdrawal an earlier expiry than its lease | fixed |
| [402](bug-402-undetected-copies.md) | some restored copies pass as the original store | open |
| [403](bug-403-unsynced-watermark.md) | a store that loses power and the end of its log opens an earlier state | open |
| [404](bug-404-failed-renewals-lapse.md) | a running provider's records lapse while renewals fail | open |
| [405](bug-405-v1-stops-before-v2-is-complete.md) | v1 writes can stop before v2 has every record | open |
| [406](bug-406-options-that-give-up-records.md) | `skip_v1_reads` and waivers give up records | open |
| [407](bug-407-v1-content-is-not-hidden.md) | content that was ever written to v1 is not hidden | open |
| [408](bug-408-claim-does-not-sign-its-position.md) | a planted claim hides the loss of a v2 record from its provider | open |
| [409](bug-409-invented-deadline.md) | an invented deadline creates a record without a filter entry | open |
| [410](bug-410-intent-flood.md) | a flood of intents disables key filters | open |
| [411](bug-411-first-packet-reads.md) | reads in the first packet can be delayed, opened later and linked | open |
| [412](bug-412-three-faulty-servers.md) | three faulty servers can end a lookup or block an election | open |
| [413](bug-413-moved-catalog-reveals-multihashes.md) | a catalog that moves to a new network reveals its multihashes | open |
| [414](bug-414-rebuild-blocks-absence.md) | absence needs an operator after a rebuild or the replacement of all v2 servers | open |
| [415](bug-415-ungranted-pull-is-not-logged.md) | a pull from a source without a grant ends no other server's wait | fixed |
| [416](bug-416-steps-wait-without-limit.md) | a phase step can wait without limit | open |
| [417](bug-417-coordinators-lapse-leases-under-load.md) | coordinators lapse leases at three times the production load | open |
| [418](bug-418-slow-machines-at-scale.md) | slow machines make the main job miss its targets | open |
| [419](bug-419-overload-by-occasional-clients.md) | an overload by occasional clients costs more than its excess | open |
| [420](bug-420-seeds-miss-the-definite-rate.md) | random fault schedules miss the target for definite answers | open |
| [421](bug-421-coordinator-snapshot-blocks.md) | loading a production snapshot blocks a coordinator | open |
| [422](bug-422-slower-reads-and-small-providers.md) | prefix reads after a bulk announce and small providers became slower | partly fixed |
| [423](bug-423-lab-passes-unjudged-runs.md) | the lab prints PASS for runs that it has not fully judged | fixed |
| [424](bug-424-lab-crashes-skip-verification.md) | crashes in the lab no longer exercise verification | fixed |
| [425](bug-425-weak-tests.md) | some tests are weaker than they look | open |
| [426](bug-426-earlier-claims-wait-for-a-quorum.md) | earlier claims stayed findable while a withdrawal lacked its quorum | fixed |
| [427](bug-427-kept-id-counts-as-withdrawn.md) | a withdrawal from a group counted a queued id that another group keeps | fixed |
| [428](bug-428-backup-of-a-restored-catalog-counts-as-young.md) | a backup of a restored catalog counted as young before its withdrawals were adopted | fixed |
| [429](bug-429-overlapping-backups-leave-empty-file.md) | overlapping backups left an empty file | fixed |
| [430](bug-430-zero-filled-tail-withdraws-ids.md) | a file with a zero-filled tail counted as a whole list | fixed |
| [431](bug-431-resumed-put-withdraws-first-part.md) | a resumed upload withdrew the first part of its list | fixed |
| [432](bug-432-table-damage-starts-no-repair.md) | a truncated table under a running server started no repair | fixed |
| [433](bug-433-corrupt-state-ends-serve.md) | a corrupt membership state ended `serve` | fixed |
| [434](bug-434-rebuild-readmits-a-revoked-certificate.md) | a rebuild readmitted a server with a revoked certificate | fixed |
| [435](bug-435-ring-caches-incomplete-ipns.md) | a cache in a ring of gateways kept an incomplete IPNS answer | fixed |
| [436](bug-436-proxy-hides-a-broken-pin.md) | a proxy hid a broken pin from the connector | fixed |
| [437](bug-437-restart-forgets-the-shared-cap.md) | after servers restarted, upgraded clients outweighed cut-off old ones | fixed |
| [438](bug-438-departed-clients-dilute-a-subnet.md) | departed clients lowered the weight of their subnet's running ones | fixed |
| [439](bug-439-cached-ndjson-has-a-withdrawn-record.md) | a cached NDJSON response had a withdrawn record | fixed |
| [440](bug-440-connector-announces-a-lost-block.md) | the connector kept announcing a pinned block that Kubo had lost | fixed |
| [441](bug-441-copies-restored-at-once.md) | the upgrade's copies left the fourth release without a leader | fixed |
| [442](bug-442-list-spool-fills-disk.md) | an endless list could fill the data disk | fixed |
| [443](bug-443-unrestored-backup-counts-as-old.md) | the backup of a provider that was never restored counted as old | fixed |
| [444](bug-444-slow-repair-streams-withdrawn-records.md) | on saturated machines, returning servers stream withdrawn records beyond a repair interval | open |
| [445](bug-445-resent-claim-follows-the-withdrawal.md) | a claim that a restart resends arrives after its id's withdrawal | fixed |
| [446](bug-446-find-list-deadlocks-on-a-small-disk.md) | a long `find-list` deadlocked with under 1 GiB free | fixed |
| [447](bug-447-zero-filled-hole-withdraws-ids.md) | a list with a zero-filled hole counted as whole | fixed |
| [448](bug-448-silent-pin-verify-stops-announces.md) | a proxy's timeout of `pin/verify` stopped the announces of MFS | fixed |
| [449](bug-449-coordinator-turns-waste-attempts.md) | relayed servers lost their leases after a leader's crash | fixed |
| [450](bug-450-transparent-proxy-hides-a-broken-pin.md) | a proxy that keeps Kubo's `Server` header hides a broken pin | open |
| [451](bug-451-retained-weight-is-outdated.md) | a raised cap or more servers outweigh cut-off old clients | open |
| [452](bug-452-relayed-clients-get-a-second-cap.md) | relayed clients get a second cap, and cause a step back | open |
| [453](bug-453-earlier-claim-only-in-v2.md) | a withdrawal missed an earlier claim that only v2 had | fixed |
| [454](bug-454-failed-walk-skips-earlier-claims.md) | a failed walk in v2 ended a withdrawal's search for earlier claims | fixed |
| [455](bug-455-withdrawal-skips-lost-claims-in-v2.md) | a withdrawal skipped v2, where only a lost run had a claim | fixed |
| [456](bug-456-displaced-holders-stream-withdrawn-records.md) | displaced holders streamed withdrawn records until their expiry | fixed |
| [457](bug-457-checker-demands-destroyed-withdrawals.md) | the checker demanded a withdrawal whose holders had all lost their disks | fixed |
| [458](bug-458-small-view-ends-search-for-claims.md) | a view without its cut-off servers ended a withdrawal's search | fixed |
| [459](bug-459-stalled-keyspace-delays-withdrawals.md) | a keyspace without bridges delayed the withdrawals in v1 | fixed |
| [460](bug-460-probes-of-a-dead-contact-block-lookups.md) | the probes of a dead contact blocked a reader's lookups for 30 s | fixed |
| [462](bug-462-successor-streams-retained-records.md) | a displaced holder that becomes a replica again streams withdrawn records | open |
| [463](bug-463-slow-replicas-leave-claims-unsettled.md) | a partial result had withdrawn records if most replicas were slow | fixed |
| [464](bug-464-v2-confirms-a-withdrawal-before-conversion.md) | v2 confirms a withdrawal, and then converts the live record from v1 | open |
