# Bug 312: absence returns late after waves on saturated cores

State: partly fixed

**Found by** `saturated-waves.json`, with 25 processes a core. Its target is 99.9% definite lookups from 30 s after the last crash.

| Run | Stored | Absent | Absence is back after |
|---|---|---|---|
| 1, beside a compiler and seeds at idle priority | 100% | 98.1% | 29 s |
| 2, beside a compiler and tests for its first minute | 100% | 63.8% | 56 s |
| 3, alone | 100% | 100% | 8 s |
| `9970e67`, beside a test for 27 s of its warm-up | 58.5% | 15.6% | not by the end |

No run had a violation. In runs 1 to 3, 3 to 5 downgrades timed out.

**Cause.** The [budget](background-budget.md) keeps reads prompt, but the cores stay busy for a minute. The failing lookups met 8 to 10 replicas that had restarted and still withheld their coverage. With so many restarts, too few key filters prove anything either. Each such lookup sends about 50 requests, which slows the verifications further. The budget charged each short step for its waits in the run queue, and verifications and probes queued behind hundreds of them.

**Fix.** [Short steps share a turn](cheaper-joins.md#saturated-cores), verifications go first, and probes skip the budget. The scenario then passed 3 runs of 3 at `3d039c3d`, with absence back 6 to 25 s after a crash ended, where a run before the fix took 50 and 60 s.

With [intact restarts](restart-waves.md), at `24283042` on 3 cores and tmpfs, absence was back as soon as each crash had ended. That held in 3 runs of 3, of which two ran beside the test suite, and in one run each with wiped disks and with losses of power.

**What remains.** In each of those runs, 5 or 6 downgrades were refused after 30 s, because their successors had not caught up in v2. They begin during the crashes, 15 s after 24 servers have joined v2. No lookup depends on v2 then, so its copies have the least priority. A refused server stays a member. With a thirtieth of the records and a sixteenth of the lookups, a simulated run refused none.

**Test.** That scenario, which `make test` does not run.
