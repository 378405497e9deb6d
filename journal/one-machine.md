# 20,000 peers on one machine

Problem: `scale.json` had never run. All runs are single ones on a 32-core AMD EPYC guest that other jobs shared, so the cores listed are an upper bound of what a run got.

| Commit | Scenario | Cores | Result |
|---|---|---|---|
| 77a199e | `--scale 0.2`, no link delays | 16 | Passed. 5 cores while joining, 9 at the peak, 7 GB. Five times that is more than the machine has. |
| 33c6575 | `--scale 0.5` | 16 | Ready at 76 s. Collapsed 15 s after the lookups and the upgrades began. |
| 8966a8a | The same, with the port fix | 16 | Collapsed at the same moment. Restarts resumed after a minute, but the run did not recover. |
| 2a8d514 | A quarter of the lookups, start within 1 min | about 17 | Collapsed 50 s into the start. |
| 8d060ec | `scale-light.json`: that load, start within 2 min | 24 | Passed. Ready at 137 s; 33,309 lookups and 105,999 ids, all definite and right. 14 cores while joining, 18 at the peak, 27 GB. |
| bc7de40 | `--scale 0.3` | 16 | Passed. Ready at 77 s; 58,021 lookups, all definite and right. 9 cores while joining, 13 at the peak, 11 GB. |

All but the first run had their disks on tmpfs, because other jobs saturated the disk's fsync. `scale.json` itself has not run whole. By the last row, it should need about 30 cores for its start and 42 at its peak.

## One port for all nodes

In the first collapse, 25% of the CPU time was in the kernel's `__udp4_lib_lookup`. Every node had its own loopback address but the same port. A packet to a bound address is found by a hash of both. A packet to a stopped node falls back to the list of all sockets on that port, 9,153 of them. Nodes now alternate among 2,048 ports, and the function left the profile.

Wrong guess: that this caused the collapse. It only deepened it; the load exceeded the cores either way.

## What the profiles show

No function of the membership, the census or the fleet is above a few percent. The coordinators took 0.27 cores in all. A peer's start costs about 50 ms and 110 kB, mostly first contacts that fill its tables.

Once the cores are exhausted, the overload sustains itself: retransmissions were 26% and 41% of all CPU time in the two profiles, and peers that had lost their contacts spent 7% on seeding.

Two changes were made by reading, and were not timed. The engine's timers were a sorted slice with 20,000 elements, and are now a heap. A coordinator's worker had a quarter of the machine's cores, which is 2 threads on a dedicated machine of 8.

## Three runs of `a7944ec2`

`scale.json` with seed 1, on an idle AMD EPYC guest (CPU family 25) with 32 cores and one disk. No run had a violation, and every id with a result was `STORED`. The first row is an earlier commit. These were not alternated with `9970e67`, which answered 9 to 54% in earlier runs, or with `ec91148`, which passed 2 of 3 with about 6,940 CPU s.

| Commit | Verdict | Failed, of about 193,000 | Servers refused | The reader refused | Ids without a result | CPU s | New readers, p50/p99 ms: found; not found |
|---|---|---|---|---|---|---|---|
| `24283042` | fails | 228 | 119 | 94 | 71,629 | 7,247 | 136/1,705; 493/2,732 |
| `a7944ec2` | fails | 350 | 210 | 98 | 98,589 | 7,441 | 179/2,045; 621/3,165 |
| `a7944ec2` | fails | 1,105 | 816 | 229 | 105,572 | 7,329 | 197/2,582; 636/4,002 |
| `a7944ec2` | passes | 107 | 64 | 31 | 62,889 | 6,857 | 114/1,073; 408/1,864 |

Over 98% of the failures lie in the first 80 s of the load, where the bulk writes meet the upgrades. The run that passed took the least CPU time for the same load. That agrees with the [saturated model](slowest-lookups.md), in which a few percent of CPU speed decide the result. A regression since `ec91148` is not excluded.

## Three runs of `2ab83ac5`

They alternated with `6739bd8b` on 32 idle cores, in this order. No run had a violation.

| Commit | Verdict | Definite, % | Ids `STORED`, % | Unfinished ids | Suspected losses | CPU time stolen, % |
|---|---|---|---|---|---|---|
| `6739bd8b` | fails | 76.108 | 71.1 | 145,507 | 113 | 4.58 |
| `2ab83ac5` | fails | 99.726 | 79.2 | 105,572 | 11 | 0.08 |
| `6739bd8b` | fails | 98.453 | 80.4 | 99,447 | 30 | 0.52 |
| `2ab83ac5` | fails | 97.442 | 75.5 | 124,036 | 68 | 0.80 |
| `6739bd8b` | passes | 99.913 | 79.6 | 103,191 | 2 | 0.03 |
| `2ab83ac5` | fails | 98.915 | 76.8 | 117,755 | 15 | 0.41 |

Only `2ab83ac5` fails a run for unfinished ids, but its three runs also missed the target for lookups. The definite share falls in the order in which stolen time rises, so the runs neither show nor exclude a regression. Suspected losses are stored ids whose last lookup was `UNAVAILABLE`; these were not traced.

## Three runs of `d1134e33`

`scale.json` alternated with `6739bd8b` on 32 otherwise idle cores. No run had a violation. The verdict of `6739bd8b` ignores unfinished ids, and its runs last about 60 s longer for them.

| Commit | Definite, % | Ids `STORED`, of about 507,000 | New readers: first provider; not found, p50 / p99 ms | CPU time, s | Stolen, % |
|---|---|---|---|---|---|
| `6739bd8b` | 92.576 | 399,447 | 386 / failed; 1,066 / failed | 7,655 | 1.18 |
| `d1134e33` | 99.996 | **471,648** | 88 / 447; 342 / 849 | 6,323 | 0.36 |
| `6739bd8b` | 99.989 | 407,876 | 119 / 989; 433 / 1,703 | 6,875 | 0.04 |
| `d1134e33` | 99.998 | 506,963 | 81 / 356; 328 / 725 | 5,957 | 0.04 |
| `6739bd8b` | 99.920 | 410,258 | 141 / 1,338; 478 / 2,123 | 7,121 | 0.03 |
| `d1134e33` | 99.999 | 506,963 | 78 / 425; 323 / 806 | 5,851 | 0.04 |

The first run of `d1134e33` fails for its 35,312 unfinished ids, which were not traced. The scenario has not run with the CPU time of 16 cores.
