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
