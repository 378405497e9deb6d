# Comparing with go-libp2p-kad-dht

Figures for commit 3900ac6 are in `docs/performance.md`. Nothing was tuned here.

## Decisions

- **Replay the history.** The engine has one random stream whose draws depend on timing, so two runs differ in churn and lookups. The peer's not-found p99 (6 to 20 s by seed) follows about ten crashes, so they must be the same ones.
- **Seed the peer's servers.** A real bootstrap of 1,000 servers was estimated at over 2,000 CPU seconds, and not tried. Seeding takes 11 s, and gives the best tables that it can have.
- **`heartbeat_interval` 10 s.** With 1 min, prefer-new took 230 s in the simulator. With 10 s, real nodes take 66 s.
- **`fullrt` drops private addresses**, with no option, so the worker removes 127/8 from `manet.Private4`.
- **quic-go** is pinned to go-libp2p's version in the peer's module; with Wayfern's, `go mod tidy` fails.
- **Failed:** an idle interval within seconds of the announces gives a negative cost per lookup (`lookup-crash.json`, `lookup-small.json`).
- **Unexplained:** `fullrt` missed 12 of its 3,563 measured lookups of stored content, and 2 more in the warm-up streams, the standard client none. A guess: it stops at 10 replies, and optimistic provide had missed those servers.

## Where Wayfern's time and bytes go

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
