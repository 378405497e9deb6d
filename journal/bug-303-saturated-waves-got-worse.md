# Bug 303: upgrade waves on saturated cores fail worse than at `9970e67`

State: fixed

**Found by** one run of each scenario and commit on an idle 32-core machine. No run had a violation.

| Outside faults | `9970e67` | `65e7c55` |
|---|---|---|
| `faults.json`: lookups answered | 98.6% | 74.0% |
| … absent lookups that were definite | 97.2% | 34.3% |
| … packets; CPU time | 16 million; 4,215 s | 35 million; 6,560 s |
| … last phase reached | new-only | serve-both |
| `scale.json`: lookups answered | 59.7% | 25.8% |
| … absent lookups that were definite | 54.4% | 8.1% |
| … announces `STORED` | 99.999% | 94.4% |

The host withheld CPU time in both runs of `faults.json`, and more from `9970e67`. `smoke.json` passes on both commits.

**First attempt.** These shortened runs of `faults.json` did not find the cause. Each is one run unless it says otherwise.

| Run | Result |
|---|---|
| 50 s at 19% of the size, on tmpfs, on 6 cores | The same calls and CPU time a second for both commits. |
| The same on 2 cores, which saturates them | 96% answered, against 84 and 85% at `9970e67`, and 91% without the second fix of [bug 88](bug-88-split-refused-reachable-records.md). One more run with that fix, and one without, did not end within 100 s. |
| The first upgrade wave at 45%, on a disk | No difference. A restart takes 42 ms in the median on both. |
| The first upgrade wave at full size, on a disk | About 4,100 timeouts in the wave's first 10 s, against 357, at the same CPU use. |
| The same with the [marker](restore-detection.md) replaced once a minute instead of at each renewal | About 3,700 timeouts, and then holds without any fault. |

**Wrong guess.** The last row seemed to clear the marker, so the suspicion went to bugs 282 and 284. Why that variant failed is not known. One run of a system at its limit proves little.

**Cause.** The marker, on a disk that is already near its limit of about 3,400 flushes a second. A server replaced it before each renewal, in each keyspace. That allocates a block, starts its write, and frees the old block, which this file system discards. Saves slowed down, restarts took seconds, leases lapsed, and the resulting holds added more work. The first 30 s of `faults.json` at full size, one run each, beside builds on the same machine:

| Variant | Lookups answered | Fewest listed servers, of 500 | Time that writes waited for the disk |
|---|---|---|---|
| `9970e67` | 99.95% | 497 | 193 s |
| `9854a8a`, before the marker | 99.95% | 477 | 334 s |
| `15b3784`, the marker | 83.6% | 373 | 875 s |
| `79706d2` | 77.3% | 370 | not read |
| … on tmpfs | 100% | 499 | |
| … without a marker | 99.97% | 475 | 436 s |
| … with the fix | 100% | 482 | 363 s |

**Fix.** The marker is an empty file that is only [renamed](restore-detection.md). The rows without a marker still list fewer servers than `9970e67`, and that difference is not traced.

**Test.** `BenchmarkAdvanceMarker`, and the two scenarios, which `make test` does not run.
