# Bug 303: upgrade waves on saturated cores fail worse than at `9970e67`

State: not reached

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

**Cause.** Not traced. These shortened runs of `faults.json` narrow it down. Each is one run unless it says otherwise.

| Run | Result |
|---|---|
| 50 s at 19% of the size, on tmpfs, on 6 cores | The same calls and CPU time a second for both commits. |
| The same on 2 cores, which saturates them | 96% answered, against 84 and 85% at `9970e67`, and 91% without the second fix of [bug 88](bug-88-split-refused-reachable-records.md). One more run with that fix, and one without, did not end within 100 s. |
| The first upgrade wave at 45%, on a disk | No difference. A restart takes 42 ms in the median on both. |
| The first upgrade wave at full size, on a disk | About 4,100 timeouts in the wave's first 10 s, against 357, at the same CPU use. |
| The same with the [marker](restore-detection.md) replaced once a minute instead of at each renewal | About 3,700 timeouts, and then holds without any fault. |

**Wrong guess.** The marker's file operations looked like the cause, since coordinators had also lost their leader on a busy disk. The last row speaks against that.

**Next.** Bisect with the first 30 s of `faults.json` at full size, by the timeouts of the wave; a run takes 70 s. Candidates that make holds more likely under load are bugs 282 and 284, which count more removals as losses. Others are the timestamps in replies, and the probes of bug 88.

**Test.** The two scenarios, which `make test` does not run.
