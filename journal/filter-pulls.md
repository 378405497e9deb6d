# Cheaper pulls of the key filter

## Problem

At full size, filter pulls sent 31 GB, two-thirds of it in requests ([bug 377](bug-377-catch-up-does-not-end.md)). An entry takes under 5 B, and a server needs 10 sources.

Nothing makes filters equal. An intent goes to 13 of 20 replicas, and a `Store` may miss 5. After its first two sources a puller has nearly every entry, so the remaining differences are **what each source lacks.** A sketch pays for those as for the ones that it brings.

| Cause | Cost |
|---|---|
| A sketch was sized by the difference of the counts, which is a lower bound, and then by 2 and 4 times its estimate. Above 1,450 differences the range was split, and each part began again. | hundreds of requests a join, and 34 B or more a difference |
| An intent and its later deadline are two symbols. | 2 differences that change nothing |
| A source that lacked 2,048 entries was skipped at first. Under bulk writes that is every source. | a wasted request each, and then a pull from all replicas |
| All pulls began together. | each found and moved the same entries |
| The passes over the latest expiries ran even if all entries were recent. | the first comparison up to 5 times |

## Design

No rule of coverage changes.

| Change | Why it is safe |
|---|---|
| The first request has a sketch of 64 cells, in one datagram. It settles 35 differences, or estimates more. The next has as many sketches as that needs. | |
| Where over 4% differ, the source answers with a Bloom filter of 6 bits an entry. The puller sketches only its symbols that pass it, and may show a deadline as the intent that preceded it. | The source sends every entry with a symbol outside the sketch. Each symbol in the sketch follows from a durable entry of the puller. So a wrong or outdated Bloom filter costs bytes, and hides nothing. |
| One pull runs at first, and one more for each that has ended. A pull of one request lifts that limit, and a silent source does not count. | |
| A waiting pull omits the keys whose gap has closed, and a running one ends then. | Only finished pulls are evidence. |
| A small page that raises no entry is not written. | The table has only durable entries. |
| A source that brings nothing is called after half the time since it first did. Every view change starts a round, so the return of an awaited replica ends a gap at once instead of within 10 minutes. | |

The Bloom filters are an optional extension, so earlier releases pull and answer as before.

## Results

Simulated, 30 servers and 200,000 keys, one run each. Each replica lacks the given share of its entries, and has as many without their deadline. `filter_cost_test.go` has the same set-up at half that size.

| Share | Join: calls; B an entry | | Restart of all: calls a server; B an entry | |
|---|---|---|---|---|
| | before | after | before | after |
| 0 | 42; 4.0 | 32; 4.7 | 30; 0.04 | 30; 0.2 |
| 0.1% | 75; 6.8 | 44; 5.8 | 89; 3.9 | 33; 0.5 |
| 2% | 448; 77 | 48; 19 | 150; 6.2 | 48; 6.0 |
| 10% | 580; 265 | 65; 31 | 184; 17 | 69; 15 |
| 5% of 800,000 keys | 786; 121 | 113; 23 | | |

The steps, in the order in which they were added, with a share of 10%:

| Step | Join | Restart of all |
|---|---|---|
| first sketch, Bloom filters and passes | 101; 34 | 160; 55 |
| and stages | 106; 43 | 66; 15 |
| and no skipped sources, and a stream for keys that none has brought | 65; 31 | 67; 14 |

On real processes, `catch-up-overload.json` with 1.2 million ids and 170 s ran twice on each side, on 4 cores with at most 0.1% stolen. Both sides had the new scheduler of bug 377.

| | Calls | Requests, MB | Replies, MB | Ids `STORED`, % | Share of the CPU time after the split, in the first run |
|---|---|---|---|---|---|
| before | 26,326; 25,346 | 344; 357 | 98; 76 | 56; 51 | 11% |
| after | 11,507; 11,448 | 53; 61 | 78; 74 | 49; 42 | 8% |

That load saturates the cores, so all four fail their check. The time in catch-up did not change. **Fewer ids were stored afterwards,** mostly during the first wave of upgrades, when filters sent under 7 MB and other work shared the machine. So that wave ran again with both sides at once, on 2 cores each and then on the other two, with 40 servers and 450,000 ids:

| | Calls | MB | Ids `STORED`, % |
|---|---|---|---|
| before | 3,705; 3,277 | 25; 20 | 36; 38 |
| after | 1,531; 1,599 | 4.7; 4.3 | 40; 42 |

At full size, `scale-overload.json` ran once at `efcd41c4`, with the other changes for speed. Filter pulls took 562,000 calls and 9.8 GB, against 1.36 million and 31 GB.

## Failures and wrong guesses

- **Bloom filters alone tripled the bytes of a restart.** All 30 pulls got one at once, and each then moved the same entries. Before, the locks of streams had put them in order.
- **The rule for sources that lack many entries now cost more than it saved,** since each sent a Bloom filter, was skipped, and sent another. It is gone.
- **A Bloom filter in the first reply cost a returning server 100 kB instead of 27,** because it bypassed the passes over the latest expiries. A server's first request now asks for none.
- **Giving each key exactly 11 sources** saved 2 to 7% of a join's bytes, and fragments the sets of keys. It was dropped.
- **Whole filters without sketches** were not built. They cost 11 × 4 B an entry whatever the difference.
- **One source that has copied the epoch** would suffice in the fault model, but one false report could then hide an entry.

## What remains

A join beside unequal filters still moves 4 to 7 times its entries' bytes, and scans them about 5 times for each source. Equal filters cost a sketch instead of a digest: 770 B and two more scans.
