# Biases of the comparison, and the figures without them

Problem: a review repeated the published runs of `98568dc` and found that five figures flattered Wayfern. In each case the harness or the definition was at fault.

| Bias | How it showed | Change | Published | At `228782a` |
|---|---|---|---|---|
| libp2p's UDP black hole detector counts failed dials to crashed servers. A host with only QUIC then blocks most dials. | `fullrt` failed 1% of its lookups, which are infinitely slow | Detector off | kad-dht's wrong answers 11, 1, 7; gateway speedups infinite, 1.01, 2.6 | 0, 0, 1; 1.68, 1.48, 1.11 |
| `first_announce_speedup` counted copies, so writing two keyspaces doubled it | 76 s against 116 s gave "3.05" | Confirmed ids per second | 3.05 | 1.37; the old definition gives 2.75 in that run |
| Bytes per lookup came from stores with 600 ids, where a prefix has one key | `upkeep.json` disagreed | Only dense stores are published | 32, 21, 41 times fewer | 14.3 |
| Lab servers had Go's default collector, and real ones a tighter pacing | From reading | `heap.LimitShared` | 9.9 ms a lookup in dense stores, on a busy host | 6.5 ms |
| A server unmapped its executable 5 s after its start | Private memory never changed | Deleted; anonymous memory is reported | 22 MB empty | 30 to 34 MB resident, 9 MB anonymous; full, 58 MB anonymous |

The runs were on an otherwise idle 32-core machine: `lookup.json` with seeds 1 to 3, then once each the first four stages of `announce.json`, `upkeep.json` and `BenchmarkServerFootprint`. None was repeated or dropped. The five changes went in together, but only the collector's could affect another row.

- **Collector.** `heap.Limit` on a worker would be wrong the other way: it sees the heap of 125 servers and allows 30% of garbage, where each of those servers alone would have 100%. So the live heap is divided by the servers. With small stores that gives Go's default again, and so I expect no effect on the runs above; it matters for `capacity.json`, which was not repeated.
- **Wrong guess: the detector caused all of kad-dht's wrong answers.** Two earlier runs without it had none, and the commit message says so. These had 1 in `lookup.json`, 6 in `announce.json` and 2 in `upkeep.json`, the last two without any crash. I did not diagnose them. Its announces are not acknowledged, and its sweep puts a third of the copies outside the closest 20, so either may be the cause. No claim rests on them.
- **The first million varies with kad-dht:** 82, 98, 115 and 116 s in four runs, against Wayfern's 76 to 84 s. The target of 2 is missed in all.
- **`fullrt`** with warm connections ties on the first provider, and reports absence in 245 to 328 ms against 434 ms, since it waits for about 10 replies and proves nothing. The README now shows it.
