# Bug 313: `faults.json` fails worse than at `9970e67`

State: partly fixed

**Found by** three alternating runs of each commit at full size, on an idle 32-core machine with one disk. No run had a violation.

| Outside faults | `9970e67` | `433b402` |
|---|---|---|
| stored lookups `FOUND`, % | 99.99, 100, 100 | 100, 100, 100 |
| absent lookups `NOT_FOUND`, % | 98.7, 100, 98.3 | 75.9, 83.4, 84.3 |
| announces `STORED`, % | 100, 100, 100 | 99.3, 100, 100 |
| new-only reached | always | never |
| packets in the whole run, millions | 15 to 16 | 31 to 36 |
| CPU time in the whole run, s | 3,738 to 4,058 | 6,157 to 7,388 |

The fix of [bug 303](bug-303-saturated-waves-got-worse.md) had restored the scenario's first 30 s. The whole scenario was not run between that fix and the key filter.

**Causes.** There are two. One run of `b1b4ebe` on tmpfs answered all 20,786 lookups outside faults and 99.93% of all, with 15 million packets and 3,727 s of CPU time, but still did not reach new-only.

- The lost availability comes from the disk, which was [already at its limit](scale-collapse.md). Intents add syncs: with a lifetime of 60 s, that run made 547,000 calls to refresh deadlines. Their share of the syncs was not measured.
- The step waited for a conversion pass. That began only in the last lease of the dwell, at about 150 s, and one of its requests timed out only after 40 s. The gate closes at about 181 s.

**Fixes.**

| Change | Effect, simulated, one run each |
|---|---|
| The [pass](proven-completeness.md#a-stop-that-fits-60-million-records) starts when the gate may be met, and a late page goes to a second holder. | At `--scale 0.3` the stop no longer waits for it, but new-only is still about 2 s late. |
| The governor counts real time ([bug 231](bug-231-new-only-misses-its-time.md)). | At full size the scenario passes, with new-only at 164.8 s and all 22,400 lookups outside faults answered. |
| Small stores [refresh their deadlines together](intents.md#who-refreshes). | 81,000 calls instead of 547,000. |
| A commit takes [one sync instead of two](syncs.md). | The simulator has no such limit. |

**On real sockets,** `1f59557` ran six times on 32 idle cores, with seed 1. No run had a violation. All had the four phases, and outside faults found all stored content and stored every announce. They were not alternated with `9970e67`.

| Verdict | Absent lookups `NOT_FOUND` outside faults, % | New-only at, s | CPU time, s | Wait for the host's CPUs, s |
|---|---|---|---|---|
| fails | 99.799 | 169.0 | 3,786 | 397, with a later benchmark |
| fails | 99.783 | 173.6 | 3,511 | 24 |
| fails | 99.645 | 172.4 | 3,393 | 3 |
| passes | 100 | 164.4 | 3,282 | 4 |
| fails | 99.898 | 167.0 | 3,652 | 261 |
| passes | 99.972 | 171.3 | 3,609 | 89 |

**What is left.** The regression is gone, but four runs miss 99.9%, and their failed lookups were not kept. In four simulated runs at `--scale 0.3`, 137 of 138 such failures were of announced content, which has a filter entry. In the traced run it had expired, and one suspect beside two wiped disks held it. [No safe rule](recovery-targets.md#expired-content-in-a-hold) can answer those lookups.

**At `a7944ec2`** two more runs on 32 idle cores both passed. Outside faults, 1 of 22,077 lookups failed in one, of stored content, and 9 of 22,022 in the other, all of absent content. Those 9 fall in the period whose failures name a hold. Of three more at `ba5d6550`, on another idle machine, two failed: 99.77%, 99.60% and 99.96% of the absent lookups outside faults were definite. None of their failures was of never-announced content, which agrees with the simulated runs.

**At `59fa16e9`**, alternated with `6739bd8b` on 32 idle cores, both passed 3 of 3 runs with no violation, so the passes show no gain. Hosts stole 0.06 to 1.7% of the CPU time.

| | `6739bd8b` | `59fa16e9` |
|---|---|---|
| correct lookups outside faults, % | 100, 100, 100 | 100, 99.986, 100 |
| absent lookups `NOT_FOUND` inside faults, % | 98.94, 98.82, 98.87 | 98.27, 98.83, 98.61 |
| CPU time, s | 3,970, 3,942, 4,162 | 4,167, 4,016, 4,040 |

**Test.** The scenario, which `make test` does not run.
