# The second and third releases in detail

These lists were in the [changelog](../CHANGELOG.md), which keeps the upgrade steps and a summary. They describe the code of each release.

## Third release, `9970e67`

### What takes longer, or is unavailable instead of wrong

- A first contact takes one more round trip, and more CPU time.
- After a crash, a server compares its store with the other replicas before it is ready. If 15 replicas crash together and one never returns, the others are unready and absent content in its ranges is `UNAVAILABLE`, until `wayfern membership waive`. The status field `verification_error` says so.
- After `resume-v1-writes`, v1 is complete in 98 h instead of 49 h, so that records withdrawn during its fill are found until they expire. The last v2 servers can be downgraded only then. A wait that began before the upgrade keeps its end.
- The step to new-only stops v1 writes first, as `stopping_v1_writes` shows, and refuses old readers last. With `await_complete` it waits one more horizon, 49 h.
- A status reports prefer-new, new-only or resumed v1 writes only once cut-off providers follow them, which takes up to 63 minutes. A step that follows clients' upgrades comes up to L + G later, and a forward dwell restarts after a coordinator outage.
- A suspected split withholds `NOT_FOUND` until its records have expired: 49 h instead of 1 h, and without a limit after 11 neighboring servers are lost at once, or possibly 3 before the coordinators' upgrade. **Run `wayfern membership declare-crashed` when suspected servers are gone for good.** Three crashes of a region within seconds count as a split, and so do three far apart if its servers could not push records to each other in between. While they run an earlier release, three within two leases do, so keep that upgrade short. A leader of an earlier release ends a running hold within `write_grace`.
- While 11 neighboring servers are suspects, no other hold of the keyspace ends by time either, and most last for 49 h after they return. Suspects from before the coordinators' upgrade can count as neighbors although they are not.
- A server with a hold for a wiped disk, or for suspects of another region, takes a request timeout to stop.
- A split no longer lowers the write quorum. With over 5 suspects and under 15 listed servers, announces are `UNCONFIRMED` until servers return or join, or `wayfern membership declare-crashed`.
- A server refuses announces and renewals while it is unlisted, and new records while it reaches neither the coordinators nor a majority of its replicas. After `write_grace` or a restart it then refuses renewals too, and after a graceful stop it refuses both until it reaches the coordinators. The small side of a split therefore stores nothing new, and its providers retry. Nor does a replica set of which half restarts during a coordinator outage.
- After a crash, a full server counts towards `NOT_FOUND` only together with the servers whose records it has refused.
- After `write_grace` without coordinators, new records are no longer sent to v1.
- A completeness sample with 4,096 misses or more checks all of them after their expiry, and starts again if the leader changes before that.
- While v1 is written, a new reader's `NOT_FOUND` needs absence in v1 too.
- A lookup that has a provider reads all replicas of saturated servers too, which lowers the capacity for stored content. With over 2 silent replicas it waits half a request timeout for further providers.
- An old reader that reaches no leased server gets `UNAVAILABLE` instead of `VERSION_REFUSED`.
- `WATERMARK` is synced before a write is confirmed, which adds a sync to each group of writes.
- An old provider checks each conversion once, so three more bridges see its multihash.

### Providers

- A bulk announce slows down when its link drops packets, so it no longer fails behind a short queue. A restart of an old provider discards only its last 3 s of conversions.
- A link-local address stays in the records while an offline IPFS node reports only loopback ones.
- A provide call from a host that is offline no longer removes its routable addresses. So an address that Kubo drops, with no new one, stays for `record_lifetime`. With the adapter or `FollowProviderAddresses`, it stays for 2 minutes after the host is online.
- `provide --replace` reports the error of a peer that fails during a long list, and refuses pins that a shell has joined on one line.
- An error of the HTTP API reaches a slow caller that is still sending its request.
- Other callers' stalled request bodies no longer delay or fail Kubo's provide calls.
- Repeated provide calls, such as Kubo's reprovide, share leases, and a store keeps each lease once. They no longer fill quotas or block new servers, and bloated stores shrink after the upgrade. A repeated id's `expires_at` can be up to 1/48 of `reannounce_interval` earlier than a new id's.
- A provider that was stopped, paused or cut off during a phase step fills the newly required keyspace in time, and reports no expiry that was not confirmed.
- An old provider converts long lists over a slow link, and keeps the converted part after a failure. On a fast link, its first long list takes about 4 more round trips.
- An old provider saves the conversions of an announce, so their first renewal needs no bridges. The announce waits for that write. After `resume-v1-writes` it renews v2 until it has filled v1.
- A long transfer finishes even if restarts keep interrupting it, and a restart keeps a fill paced. A downgraded provider paces its conversions. A lowered `probe_interval` applies to a provider's waiting retries.
- **`max_announce_rate` is exceeded** if stored records would otherwise lapse after `resume-v1-writes` or the end of v1 writes. For a hard limit, shape the peer's traffic in the operating system.
- That includes records whose v2 write in serve-both was interrupted, and those of a provider that is downgraded during a retry. A long first announce within one phase keeps its limit and is not reported as at risk.
- `provide status` names a full or stalled disk of the catalog. A restored provider replaces a lost run's addresses even if it restarts at once.
- Unconfirmed ids are retried when the peer reconnects, when its addresses change, and before their expiry.
- A silent or busy region, a slow resend of records, or an id that bridges do not convert, no longer stalls other renewals until they lapse. A call ends when its lease expires.
- A withdrawal also covers the ids that a running stream or a large `Provide` has received.
- A long announce no longer delays the renewal of earlier ids, and a step back and forward causes no burst.
- Changing `record_lifetime` no longer fails a first call, lets ids lapse, or renews whole catalogs at once.
- A provider whose clock is behind uses the servers' time, and servers acknowledge no expired lease.
- An old provider reaches v2 at any `max_announce_rate`, after a change of its peer id or network id, and after three bridges have misplaced its records.
- The newest addresses win after a lowered lifetime, a clock step, or a restored or lost catalog. No damaged file, failed call or unresolved name replaces them with a guess, and many ports of one host displace no other address.
- A provider without a data directory is confirmed after any number of restarts. That, and noticing a restored catalog, needs upgraded servers.
- A withdrawn record gets one expiry in both keyspaces, so it can last longer than before, within `record_lifetime`.
- At the step to prefer-new, an old provider paces its conversions, and begins to fill v2 up to a sixth of `reannounce_interval` later, at a rate that is up to a fifth higher.
- An announce that resumes after a restart or an outage delays neither renewals nor new addresses.
- `provide --replace` waits for another one, and overrides queued and replayed calls. A waiting withdrawal no longer undoes a later `provide`.
- A queued call ends at its timeout, an interrupted stream counts its accepted ids, and a list on an open pipe ends with the peer's error. `ErrQueueFull` always means that nothing has changed.
- Deleting a damaged catalog's `WATERMARK` keeps its readable ids, and moves the old files to `catalog.damaged`. A restored catalog reuses no serial.

### Privacy and faulty peers

- A malformed `Renew` or `Grant`, which anyone could send, no longer crashes a server or coordinator.
- Sessions between upgraded peers have forward secrecy, and a stolen server key no longer lets its holder pose as another peer.
- A caller's choice of priority no longer gives it more than its share of an overloaded server.
- Once any status says new-only, no new provider sends a multihash, even one that has just started, cannot verify the policy, is beyond a split, or resumes after a pause.
- A saved policy of another network is ignored.
- A provider that cannot check its policy sends no 64-bit offsets of v1 positions.
- A new reader reads v1 only under a confirmed policy, also in a running lookup, and a refused old reader sends no multihash. A prefix matches about 8 keys also when content has many providers.
- Only members copy a store, and a removed member's credential expires. A server that is cut off from the coordinators still repairs with unlisted neighbours, for their own keys.
- No request or reply can hang a server through its key sets, and no subnet can fill a lane.
- A command needs an operator that a majority of the coordinators list, and `network show` prints their operators.
- All clients that reach a server through relays count as one subnet in the census.

### Lookups and migration

- The sample waits while the upgraded replicas of a range cannot reach 3 of its other listed replicas.
- `migration step-back` during an automatic step back holds that step, instead of adding a second one.
- Lowering `record_lifetime` during a split no longer shortens its hold, or keeps new servers unready afterwards.
- A hold lasts for as long as the far side takes writes, also after one-way links, delayed removals and graceful stops, except in [bug 211](bug-211-restored-leavers-take-writes.md).
- Servers that crashed long ago no longer hold keys together with one or two suspects, and servers that crash with the leader no longer join an earlier hold.
- A server whose handoff failed passes on its records as soon as it restarts. A rolling restart sends more comparisons.
- A broken link to a former replica in another region no longer blocks absence.
- A waiver, a join of a small keyspace, a removal below 20 servers, or a join during a suspected split no longer hides a record.
- A rise of the round trip no longer makes a busy reader refuse its lookups, and slow readers prove absence after a step back.
- A holder that a join has displaced is still read after its successor is lost, once coordinators, servers and the reader are upgraded.
- Distant readers get every page of providers, a long list is no longer fetched from every replica, and old readers get up to 1,024 through bridges.
- A lookup finds the successors of a replica set that has just stopped.
- Lists that are cut short have `Wayfern-Partial`, and the weights of `Accept` select the format.
- A provider that withdraws an id and provides it again is listed with its later expiry. A list that may lack a provider which was renewed during the lookup is partial.
- With a timeout above 10 s, a lookup gets long lists on links that need over `request_timeout` for a page. On Linux, a full send buffer no longer stalls a peer, and packets for powered-off hosts on its subnet no longer fill that buffer.
- Lookups with a timeout above 10 s outlast servers' shedding, and a split no longer makes a reader refuse lookups of the records that it reaches.
- v2 is not marked complete while a sampled record is missing, or within a horizon of a shortage of servers. Peers that start during a split cause no phase step.

### Servers

- After a crash, a server compares once with each replica, and needs no lost one that another has compared with since.
- `prepare-downgrade` and `resume-v1-writes` are refused if suspects would then prevent every confirmation. During a coordinator outage a downgrade waits, and its server still acknowledges writes.
- A stalled copy repeats no comparison until its source has gained coverage, and dead sources no longer delay each gap.
- A copy does not wait for a source's former address, and slow sources no longer take turns.
- A second server with the same key is refused even with the same `advertise`, and stopping it neither unlists the first nor hides an old disk.
- A stop and `prepare-downgrade` succeed only once former keys and stray records are handed off too. They never outlast their timeout, and overlapping calls no longer undo each other.
- Copies accept whatever another holder has accepted, and use smaller pages on slow links. `max_entries_per_writer` binds only a provider's own writes, and announces no longer use the lease quota's reserve for renewals.
- A full server hands off its former keys and proves absence again after a removal. A store on a full disk serves reads and recovers when space is freed.
- An unlisted server pushes its records to their replicas. One that stops during an outage pushes them to the survivors, also without coordinators.
- A process that lacks descriptors no longer crashes while it reopens a store.
- After `prepare-downgrade`, `/readyz` gives that as the reason.
- A damaged table footer or `OPTIONS` file no longer prevents a start, and configuration files survive a loss of power after `init`.
- After a rollback of v2, the next upgraded server becomes ready without a waiver.
- A server that reaches no coordinator directly tries more relays before its lease lapses.
- An unreachable server is unlisted even while it makes many lookups. On Linux, a peer that listens on all addresses replies from the one that was called.

### Coordinators

- `declare-crashed` outlasts a change of leader. Neither it nor `waive` covers losses that happened while its prompt waited.
- A replaced or removed coordinator rejoins if it is listed again. With 4 coordinators, a replacement survives the loss of another disk.
- A refused command cannot be replayed, because it uses up its sequence number. A program that relays commands must sign such a command again.
- The completeness sample reports no false misses after the servers of another region have been replaced.
- A timeout no longer moves peers to another address of a host name that does not answer either. During a DNS outage they try all of its last known addresses.
- A start with an empty or outdated `raft` no longer voids an intact one that a majority needs. A network that grew from 2 coordinators replaces a damaged log without a new network file, even if `revisions.state` is damaged too.
- The former machine of a moved coordinator no longer affects the live one, or keeps servers from reaching it, also in a network of 1 or 2. Wiped or restored coordinators found no second history. They elect no leader without committed entries, while another coordinator or the servers know better.
- A wiped coordinator rejoins with a network file of any age, and a snapshot of any size reaches it.
- A leader that reaches only the other coordinators still grants leases. A flapping follower no longer prevents removals, and an empty one no longer leaves new clients without servers.
- `remove-coordinator` survives a disk loss right after it, an address change needs a majority without the moved coordinator, and servers find a single coordinator that has moved.
- With 1 or 2 coordinators, a mistyped address can be corrected through the moved coordinator's API.
- Changing a gate restarts its dwell, as does the upgrade of the leader. Other providers' misses no longer displace a provider from the completeness sample.
- Raising `membership_lease` no longer stops confirmations, and dead members no longer keep replacements out of a full subnet. `membership declare-crashed` ends the wait after the loss of over two thirds of the servers.

### Operation

- A stalled log no longer stops a process, and drops the lines beyond 1,024.
- The alerts also fire for a blocked process, a full `max_lease_bytes`, suspects that prevent writes, and a single coordinator whose disk fails. A server names its stalled disk.
- The status page counts lost and full servers rightly, shows truer latencies and retried announces, and raises no alarm for a hidden tab. The lookup histogram has 65 buckets, and `wayfern_spare_members` counts only renewing members.
- `provide list` waits for a slow reader, and a canceled `ListProvided` has no data race.
- An interval that `network set` lowers applies at once, except to a provider's waiting retries.
- The largest `--timeout` is refused instead of expiring at once.
- `wayfern-lab run` no longer prints `PASS` for a run that misses a target of its file.
- A killed `devnet up` leaves no peer that `down` cannot stop, and devnet works with `api_token_required`.

## Second release, `e1c6e05`

### Lookups

- Overload costs only the excess: peers admit lookups adaptively, servers shed whole lookups, budgets bound retries, and saturated servers get only F+1 reads for a provider. Concurrent `Find` calls are queued, and those with a timeout above 10 s wait instead of being refused. The Go API has `ErrQueueFull`, `MaxPendingFinds` and `MaxWaitingIDs`.
- Many peers that start at once no longer overload the network for good: table upkeep waits under congestion, and a client joins with fewer requests.
- A peer rejoins within a few request timeouts after all the servers that it knows change address.
- Servers that started together no longer leave sibling regions without contacts in each other, which made some announces `UNCONFIRMED` in a network of 16,000.
- Calls are relayed around broken links, sealed, so a few unreachable pairs of peers no longer cost `NOT_FOUND`, catch-up or a lease.
- `NOT_FOUND` no longer waits for servers to copy records after a join, a loss or a split: the reader asks the earlier replicas too. So a server is listed without first downloading its records.
- A lookup that its own keyspace cannot answer falls back to the other one. A new reader does so only while v1 is written.
- A record on only 3 holders is no longer reported missing after several joins displace them.
- A `FOUND` that ended at its limit or without a quorum says that its list may be partial: `FindResult.IsPartial`, `"partial"` in JSON, and the `Wayfern-Partial` header.
- A server whose clock was ahead no longer blocks copies from it, and with them `NOT_FOUND`.
- A lookup notices when its crashed replicas are removed, and a bridge finishes its read when the view changes.
- The reason of `UNAVAILABLE` names the cause and the remedy.
- All signatures have one acceptance rule, which rejects small-order keys. Batch verification uses 128-bit weights.

### Announces

- A provider asks a server for room before a large write, and keeps the queues of slow links short, so bulk announces no longer make lookups fail. Renewals have a reserved share of each server.
- An old provider reaches v2 as fast as a new one: bridges only convert its ids, and it writes and renews them itself. Its catalog grows by the conversions, and its v2 entries count against its own quota.
- A provider that returns renews its overdue pages first, so an outage of up to `record_lifetime` − `reannounce_interval` loses no record.
- If v2 has too few servers in prefer-new, an announce waits for the step back, up to its timeout.
- `earliest_expiry` is no longer too late after the clock was ahead, or after v2 refused a renewal shortly before new-only.
- A newly announced id gets a new lease, so it ranks above providers that stopped earlier.
- The default provider address and the libp2p adapter's follow a change of IP address, also after `record_lifetime` has fallen.
- One unusable key, such as an empty inline file, no longer fails Kubo's provide call or `ProvideMany`. A provide call waits instead of getting 429.
- `wayfern provide list` and `provide --replace`, also in HTTP and Go. Lists may have the lines of `ipfs pin ls`, and `--from-file` may be repeated.

### Migration

- A step back from new-only no longer resumes v1 writes, which disclosed every hidden multihash.
- Every status says new-only only once new providers have stopped writing v1. Until then, the policies that refuse old readers are named prefer-new. `init network --new-only` and `devnet up --new-only` start a network there.
- v2 is marked complete only after a sample of v1's records has no miss. The status and the metrics show the missing share and the providers that block the mark, and `wayfern migration waive-provider` waives one, after it has shown what that gives up and asked (`--yes` in scripts).
- A forward step waits for the census after a short stall of the leader, or after many servers leave. A downgrade no longer counts on servers that have stopped renewing, and is refused to them as to any other.
- A server counts in the client share only while the coordinators refuse to list it, whether or not it has restarted.

### Servers and coordinators

- A delayed renewal no longer lists a server again after its leave, and a late grant still gives a lease.
- A graceful stop or downgrade first has the disk checked, so it cannot hide a restored backup.
- A server that loses its lease to a full disk passes on its thinly held records at once.
- Data moves late: the successor of a removed server waits up to 6 minutes before it copies, and is ready meanwhile, so restarts and short splits move only missed writes. A graceful stop no longer waits for successors. Displaced holders keep their records while the store is under half its quota.
- Copies pull from four sources at once and no longer yield to bulk writes, while repair does. Comparisons and restarts send fewer bytes.
- Coordinators measure churn, up to 4 times `churn_rate`, and no longer take it for a split in a large network. One whose disk is full or stalled hands over its renewals and queues nothing.
- Lost durable writes are detected at the start. A provider with a damaged catalog refuses to start and names the remedy; a server or coordinator rejoins as a new incarnation. A store recovers from `EMFILE` by itself.
- Of two servers with one key, the first keeps serving and the second says why it has no lease. A server that crashes and returns at another address may wait up to half a lease.
- A server no longer unmaps its executable, so its resident memory reads higher.

### Operation

- `wayfern network set`, `network replace-coordinator` and `network show` change and show a running network. Peers follow signed revisions from the file that they have, and no change strands a record.
- `network add-coordinators` and `network remove-coordinator` change the number of coordinators, such as from 3 to 5.
- Coordinators and bootstrap servers may have host names.
- An operator's command is retried through a change of leader, and is no longer reported refused after it was committed.
- `wayfern membership list` shows the coordinators' health and the old, silent, suspected and lost servers. `declare-crashed` and `waive` show what they give up, and ask. Coordinators log each command and phase change by name.
- The status page names missing servers and coordinators, turns stale within seconds, tells a refused peer to upgrade, keeps totals and fits a phone. Countdowns advance between readings.
- An unconfirmed announce names its cause, such as a server's quota. A full store, an isolated peer and a refused version show in the status, its page and the log, and `WayfernStoreNearQuota` warns beforehand.
- Metrics and lab reports count calls, bytes, retransmissions, timeouts and refusals by request type and purpose.
- `WAYFERN_API` may be an `http://` URL for `serve` and `config` too.

### Lab and manual

- A scenario's `machines` gives simulated peers limited CPU time and link queues, so overload can be simulated. A quarter of the seeded schedules have one.
- The timeline has `cut_links`, which cuts a share of the pairs of nodes or machines. `wayfern-lab run` has `--timeline`.
- The checker prints the share of the whole run first. A suspected-split hold excuses only keys that lost 3 replicas to an injected fault.
- `wayfern-lab compare` gives `first_announce_speedup` in ids per second, and no longer lets libp2p's black hole detector fail kad-dht's dials. Published figures are corrected.
- The manual is half as long, and has diagrams, a glossary and the transport's test vectors. All figures are in `docs/performance.md`, and earlier runs in `journal/`.
