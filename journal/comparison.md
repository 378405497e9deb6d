# Comparing with go-libp2p-kad-dht

Current figures are in `docs/performance.md`, and the method in `docs/benchmarks.md`. Nothing was tuned here.

## Decisions

- **Replay the history.** The engine has one random stream whose draws depend on timing, so two runs differ in churn and lookups. The peer's not-found p99 (6 to 20 s by seed) follows about ten crashes, so they must be the same ones.
- **Seed the peer's servers.** A real bootstrap of 1,000 servers was estimated at over 2,000 CPU seconds, and not tried. Seeding takes 11 s, and gives the best tables that it can have.
- **`heartbeat_interval` 10 s.** With 1 min, prefer-new took 230 s in the simulator. With 10 s, real nodes take 66 s.
- **`fullrt` drops private addresses**, with no option, so the worker removes 127/8 from `manet.Private4`.
- **quic-go** is pinned to go-libp2p's version in the peer's module; with Wayfern's, `go mod tidy` fails.
- **Failed:** an idle interval within seconds of the announces gives a negative cost per lookup (`lookup-crash.json`, `lookup-small.json`).
- **Unexplained:** `fullrt` missed 12 of its 3,563 measured lookups of stored content, and 2 more in the warm-up streams, the standard client none. A guess: it stops at 10 replies, and optimistic provide had missed those servers.

## Stages

A bulk announce takes as long as it takes, and the next measurement needs a quiet network, so a timeline does not fit. Replaying a history with a million ids would also put them all through the checker. One blocking driver therefore runs both systems, on the population that the engine would draw.

- **The peer's sweep misplaces copies.** The first run counted 10 copies per id on the closest 20 servers, and some lookups of swept ids failed. My guess was that the harness stopped waiting too early. Counting on all servers gave 20, with 11 to 14.5 on the closest. In v0.43.1, `RegionsFromPeers` returns the subtrie of a region's peers, while the trie of its keys starts at bit 0, and `AllocateToKClosest` walks both from their roots. I read that and did not patch it to confirm. The peer gets credit for all 20.
- **Failed: detecting the end of a renewal by silence.** A restarted provider waited 10 s before it renewed, so the stage ended first and reported 12 B per id. The check of sampled expiries caught it: 0 of 400 replica sets were renewed. The stage now calls `Node.Renew`.
- **Restart before a renewal.** A day after an announce no session is left, and the peer's connection manager has trimmed its connections within a minute. Warm sessions would have favoured Wayfern.
- **Failed: waiting until the network is within 25% of its baseline.** On a busy machine that ran into the 30 s limit. A window now also counts as quiet if it adds under 1% of the operation.
- **Refreshes.** Nodes that start together refresh together, after 10 or 30 minutes. In the peer, every second tick finds its buckets a few seconds too young and skips them, so its steady rate is one full refresh in 20 minutes. The harness omits the walk to its own id at the other tick, and its pings, which favours it.
- **Upkeep on 300 servers.** At 0.67 lookups/s per server, 1,000 of the peer's servers would need 75 cores.
- **Density matters.** `lookup.json` has 600 records, so a prefix matches no other key. With 8 keys to a prefix, a lookup cost 64 kB at 955913e, against about 6 kB. `upkeep.json` reports the dense case.
- **Capacity** is the best step's answers per CPU second, not the last sustained rate: steps of 1.5 are too coarse, and a lightly loaded Go process spends most of its time waking up (2,200/s at 2,000 reads/s against 4,100/s saturated, for the peer).
- **The peer's size estimate** never arrives with fewer than 20 servers, which hung the warm-up of `capacity.json`.
- **Failed: 20,000 real servers joining in 150 s.** The join saturated 32 cores, took 320 s, 12,000 CPU seconds and 172 million datagrams, and the run had not reached prefer-new at 520 s. The scenario now joins in 5 minutes, with a lease of 40 s.
- **The cost of a lookup in `lookup.json`** came out as 1.5 kB where the simulator counted 4.2 kB by message: once lookups were cheap, work left over from the warm-up inflated the idle window. The lower of the windows before and after is now used. Lookups there add a fraction of a core to a noisy idle core, so `upkeep.json` has the better CPU figure.
- **`unpopular` is by reader.** Readers now cache a hot key for a second, so the row counts each reader's first request of an id, and gateways have one too.
- **The simulator has no hot spot.** 3,000 servers take 150 CPU seconds, most of it in the join, and no function has more than 8% of it.

## The figures of 36f4089

- **Failed again: 20,000 real servers.** With the slower join, the network was ready at 425 s after about 8,000 CPU seconds. The 50 s of load should have ended at 475 s, but there was no report when the run was killed at 566 s. A guess: the report follows the shutdown and the removal of 20,000 directories.
- **Invalid runs.** The mass crash (586 against 188 ms) and pacing on 1,000 servers (1.67; its two phase steps took 269 s) ran while other jobs overloaded the machine. Both need repeating.
- **One of three capacity runs failed**: the server, still overloaded from the warm stage, refused the first-contact readers. The stage now waits 3 s first; that was not rerun.
- **Old providers' single announces** fell from 1,200 to 340 ms at p50, and rose from 2.0 to 1.9-2.9 s at p99. Not investigated.
- **The peer's upkeep** was 1,519 B/s on 12 saturated cores and 782 B/s on 20. The lower figure is reported.
- **The peer's small renewal** was 147 kB an id, with its bootstrap included then. Its first announce, 132 kB, stands for it.
- The peer's bulk figures, its later stages included, had its restart inside the renewal, which adds under 1%.

## Where Wayfern's time and bytes went at 3900ac6

Counts are differences between runs of `lookup.json` under `run --simulate --json`, without churn. Causes are inferred, not tested.

| Operation | Requests | Bytes | Largest part |
|---|---|---|---|
| first provider | 8.3 queries | 10 kB | replies, 8.9 kB: 1,070 B each |
| not found | 35 queries | 20 kB | replies, 15.5 kB |
| one announce | 64 stores, 17 reconciliations | 153 kB | stores 57 kB, reconciliation 53 kB |
| upkeep per server and second, in the 100 s after the warm-up | 1.5 queries, 0.7 renewals | 800 B | query replies, 419 B |

- The simulator, which has no CPU time, gives nearly the same latencies (first provider p99 221 to 242 ms; not found 524 ms for old readers and 783 ms for new). So the time is round trips and timers.
- **Not found:** a new reader's median is 100 to 130 ms above an old reader's. Only v1 is complete, and the reader asks it after a hedge delay. Asking both at once should save that. The first retransmission, at 350 ms, is a candidate for the rest of the tail.
- **First provider:** the median is within 17 ms of the floor, and the p99 of 243 ms equals one Europe to Asia round trip. Four times better than the peer needs 180 ms.
- **Old providers** announce in twice the time of new ones, because bridges make the second write.
- **Bytes:** real nodes use 25 to 31 kB a lookup and the simulator 15 kB. Padding, handshakes and repair under churn are not separated.
- A crash of 10% of servers started a suspected-split hold. Absent lookups were not measured then.

## Two runs that were repeated

The first runs of `lookup-crash.json` and of the pacing stage on 1,000 servers coincided with an overload of the machine, in which an fsync took 1.2 s. Both missed: 3.1 times the calm p99, and a peak of 1.67 times the mean. Repeated unchanged at f1c84af, side by side on 16 cores each of the otherwise idle machine, they gave 1.16 and 1.01. An old provider's announce had a p99 of 4.7 s in that crash run, from 62 samples, against 0.46 s for a new provider's. That tail is not diagnosed.

## The missing report of 20,000 servers

The report follows the removal of the disks, 15 files and directories a node. Removing 1,220 nodes' directories took 3.9 s one after another on ext4, 1.5 s with 32 or 256 at a time, and 0.25 s on tmpfs. With other jobs on the disk, the shutdown of 1,200 nodes took 22 s. So 20,000 needed between 1 and 6 minutes, and the run was not stuck. Removal is now concurrent and has a progress line. The documented command uses tmpfs, at 160 kB a node.

## The figures of 98568dc

Each run was made once, in this order, and none was repeated. All exited with 0, without a wrong answer from Wayfern. "Steal" is the share of CPU time that the host withheld, from `vmstat` every 5 s. The runs of `lookup.json` are in `baseline.md`.

| Run | Wall time | Result | Steal |
|---|---|---|---|
| `lookup-20000.json`, 64 processes, tmpfs | 490 s, ready at 431 s | First provider 67/191 ms, not found 330/569 ms; the simulator had 64/190 and 324/569 at 33b5674. A lookup added 14.9 kB, against 6.0 kB of messages there. | 1 to 10% under load |
| `lab/gateway`, 10,000/s, three times | 45 s each | No failure; p99 42, 319 and 706 ms | up to 2, 6 and 9% |
| `scale.json`, tmpfs | 264 s | Passed with 192,919 lookups, all answered. The 32 cores were saturated for a minute after the cutover, when the first provider's p99 was 1.5 to 2.2 s. | up to 9% while joining, then about 0 |
| `announce.json`, stages `catalog`, `warm_up`, `first_announce`, `reannounce` and `churn` | 684 s | Below | Wayfern up to 3%; the peer 10 to 29% |
| `upkeep.json` | 585 s | Below | up to 16% in Wayfern's loaded window |

- **The third attempt at 20,000 real servers gave its report.** On tmpfs the shutdown took under 10 s.
- **The speedup of the first million, 3.05, is overstated.** The peer took 116 s under steal, and 98 s in its earlier run, which gives 2.6.
- **CPU a copy missed, at 1.72,** although Wayfern's fell from 28 to 23.3 µs. The peer's fell from 56.5 to 40.0 µs. Its baseline, which is subtracted and includes the readers' lookups, was 7.4 of its 14.3 busy cores; its renewal, the same work over a baseline of 3.3 cores, took 49.8 µs a copy. So the figure is about as uncertain as the miss.
- **Lookups during the million missed, at 1.51:** a p99 of 88 ms before, 133 during and 91 after. Doubling the calm window did not remove the two values of the calm p99. They are probably the floor's steps, 85 and 140 ms; the stage reports no floor, and I did not trace it.
- **Repair** fell from 1.64 to 1.30 times the moved bytes, and from 275 to 60 ms a record and day. Not separated by change.
- **CPU per lookup in dense stores missed, at 5.0:** 9.9 ms, against 4.2 to 4.8 ms at 53e0291 and 5.65 ms at 13e2ee5. The lab used 2.5 cores in that window and the machine 3 to 7, so other jobs ran too. No run has yet excluded a regression.
- **The peer's upkeep under load** was 1,351 B/s, against 782 and 792 before. Its idle window had 1,517 B/s and its idle clients 1,393 B/s, which probably include the end of their bootstrap, so neither is reported.
- **The gateway's runs include the repeated lookup** that 3fc6845 removed (`gateway.md`). One run without it, at 5764979, had no failure and a p99 of 588 ms. The other runs were not repeated after that commit.
- **Not run at this commit:** `capacity.json`, `flash-crowd.json`, `lookup-crash.json`, `small-providers.json`, the simulated networks, the other stages of `announce.json`, and `--plot`.

## Scenarios with stages (from docs/benchmarks.md at `be4638e`)

`stages` replaces `records`, `lookups` and `timeline`. Each stage starts when the previous one has ended, and `duration` at the top of the file is the timeout of each. A cohort of clients starts with the first stage that names it.

Every stage has a **`name`**, an **`action`** and a **`cohort`**. `"wayfern_only": true` skips it on kad-dht. Keys in **bold** are required.

| Action | Keys | What the cohort does |
|---|---|---|
| `announce` | **`ids`**, `peer_ids`; `readers`, `rate`, `duration`; `wave_size`, `peer_providers` | Each provider announces new ids, 16 providers at a time. `peer_ids` replaces `ids` on kad-dht. The cohort `readers` makes lookups for `duration` before, throughout, and for `duration` after. |
| `renew` | `changed_share`; `wave_size`, `peer_providers` | Each provider restarts, which drops its sessions. It then withdraws a random share of its ids, renews the rest at full speed, and adds as many. |
| `pace` | **`ids`**, **`duration`** | Wayfern only. All providers announce at once, and `duration` is their re-announce interval. The second and third intervals are measured in 10 s bins, while the network steps back one phase and forward again. |
| `churn` | **`duration`** | Wayfern only. Each of its servers joins as a random server crashes. The stage ends a lease after the sampled copies have all moved, which takes up to 6 minutes. |
| `lookups` | **`rate`**, **`duration`** | Uniform lookups, half of them for absent content. |
| `flash_crowd` | **`crowd_rate`**, **`readers`**, **`rate`**, **`duration`** | Looks up one id, after a calm `duration`. The readers look up the others. |
| `upkeep` | **`readers`**, **`rate`**, **`duration`** | Stays idle, for one `duration` without lookups and one with. |
| `answer` | **`rate`**, **`duration`**, `first_contact`, `plain_key` | Sends single reads, half for absent content, to one server with one thread. They ask for the pages of a prefix, or with `plain_key` for one multihash, as an old reader and kad-dht do. The rate rises by half each `duration` until the server falls behind twice. The whole run uses plain sockets. |

With `wave_size`, only that many providers run at a time, and 3 for every 2 cores work at once. Each wave is measured as a stage, without its start, and the report has the sums and means. kad-dht then runs only the first `peer_providers`.

| Figure | Method |
|---|---|
| Bytes and CPU per id | What the whole network adds to its baseline, until it is as quiet as before. The baseline is the lower of the rates in 3 s before and after. |
| Copies | Read from the stores for 200 ids as the announce returns. kad-dht's count on any server, since its sweep puts a third of them outside the closest 20. |
| Renewal | Each of 200 ids must have a later expiry on a write quorum, and no withdrawn id on any server. |
| Moved bytes | 118 B in v1 and 128 B in v2 for each copy on a server that is new in its replica set, estimated from 10,000 ids. |
| `per_record_day` | Half a first announce, 24/22 renewals, the churn stage scaled to `churn_rate`, and the idle usage of the run. It needs the stages `first_announce`, `reannounce` and `churn`. |
| Upkeep | Traffic under load that involves no client, without the encoded size of repair messages. Idle bytes are the traffic that involves no client in the window without lookups, and idle CPU time is that of all nodes there. |
| Periodic work in `upkeep` | A few Wayfern nodes refresh and repair once per `duration` and the others not at all, which gives the production rate. kad-dht's nodes refresh every 20 minutes at random phases. |
| `answers_per_cpu_second` | Correct answers over the server's CPU time, in its best step. kad-dht's replies have 20 contacts, and Wayfern's the keys of one prefix. |

`first_announce_speedup` is the gain in confirmed ids per second of the stage `first_announce`, and `reannounce_bytes_reduction` the gain in bytes per id of `reannounce`. A figure that was not measured, or is infinite, is `null`.
