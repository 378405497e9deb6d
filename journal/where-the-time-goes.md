# Where the time of the main job goes

## The question for a cluster

On one 32-core machine, `scale.json` answers 34% of its lookups on the disk and 99.96% on tmpfs (`f01beafe`, one run each). That scenario has a hundredth of the main job's ids, and 1,800 servers share its one disk. It cannot say what limits `scale-production.json`, whose 60 million ids need about 600 GB of memory with a process for each peer, and several hundred cores. So: with a disk for every 14 servers, which resource limits each phase, and does the migration finish?

By estimate, the bulk writes need 200 cores and the first wave of upgrades up to 600, so the run uses 128 machines of 4 cores and one for the coordinators.

## Method

```sh
wayfern-lab run lab/scenarios/scale-production.json --processes 0 --dedicated 1 --record-progress \
    --hosts HOSTS --index INDEX --start-at TIME --history history-INDEX.jsonl.gz
wayfern-lab check --timeline history-*.jsonl.gz
wayfern-lab time-table history-*.jsonl.gz
```

The scenario is at full size and unchanged: 1,800 servers, 18,200 clients and 60.6 million ids, with a process for each peer. [The lab](../docs/lab.md#where-the-time-goes) defines the columns. The machines are AMD EPYC guests with 4 GiB a core and an MTU of 1,500. Their packets pass through tunnels that use their own cores, their disks are loop devices, and their speeds differ widely. Profiles are `perf record -a -g` for 10 s on four machines. Each table is one run. Times count from the start of a phase; the load starts at 120 s.

## The limit

The scenario is open-loop, so a phase cannot end before its last offer. The hardware's own limit is counted from these floors: 5.5 µs and 120 B for an announced copy, 250 µs for a first contact, 5 µs and 127 B for a copy by catch-up, and 37 MB/s for a machine's tunnel. The first three were measured on prototypes and on the transport, on faster cores. The last is an estimate.

| Phase | Work | 512 cores need | 128 links need | Protocol and schedule need | Limit |
|---|---|---|---|---|---|
| Cold start | 20,000 starts | under 1 s | under 1 s | 60 s of starts, and 10 s until a server is settled | 70 s |
| Bulk writes | 1.7 billion copies, in about 12 million first contacts | 24 s | 42 s | 300 s | 300 s |
| First wave | 720 joins copy 330 million entries | 3 s | 9 s | 90 s, and 10 s | 100 s |
| Second wave | 340 joins copy 100 million entries | 1 s | 3 s | 60 s, and 10 s | 70 s |
| A policy | reaches 20,000 peers | under 1 s | under 1 s | one heartbeat | 15 s |
| Recovery | | | | one lease | 10 s |

So at the floors, the job would keep these machines under 15% busy, and take the 19 minutes of its schedule.

## Run 1: `f01beafe`, 128 machines of 4 cores

No violation. It answered **70.0%** of 1,183,234 lookups, stored **18.9 million** ids, never reached new-only, and had not recovered when it ended.

| Phase | Limit, s | Half | 90% | Last | Computing, kernel, stolen, on disk, idle, % | What was waited for |
|---|---|---|---|---|---|---|
| Cold start | 70 | 70 | 72 | 74 | 4, 10, 9, 1, 76 | the schedule, then settling |
| Bulk writes, first 300 s | 300 | never | never | never | idle 18 to 27 on the median machine, under 10 on a tenth | the slowest servers |
| Bulk writes, until the end | | | | | 39, 37, 12, 2, 10 | cores |
| First wave | 100 | never | never | never | 42, 40, 12, 0, 5 | catch-up for 54% of all servers' time, a lease for 12% |
| Prefer-new reaches the peers | 15 | 24 | 26 | 29 | 45, 40, 11, 0, 5 | heartbeats, and up to 10 s of polling |
| Recovery from the split | 10 | never | never | never | 42, 41, 13, 0, 3 | cores |
| Second wave | 70 | never | never | never | 41, 41, 13, 0, 5 | catch-up for 65%, a lease for 20% |
| Recovery from the power loss | 10 | never | never | never | 42, 42, 13, 0, 3 | catch-up for 62%, a lease for 26% |

Sending is kernel time and the tunnel's: 9% of all cores during the bulk writes, and 16% later. The disks were busy 13 to 22% of the time, but their kernel threads and system calls took 14% of the cores during the bulk writes.

| Lookups, ms | First provider, p50 / p99 | Not found, p50 / p99 |
|---|---|---|
| Bulk writes, at 230 s | 14 / 221 | 47 / 426 |
| First wave, at 480 s | 79 / 1,799 | 1,430 / failed |
| After the split, at 900 s | 5,210 / failed | failed |

**Why the last were last.** In the order of their effect:

1. **Slower machines paced every provider.** A tenth of the machines lost 30 to 75% of their cores to other guests. Every bulk call meets every server, and had four regions in flight, so it moved at their pace while the median machine was a quarter idle. The median call took 94 s at first and 250 s a minute later. About 3,000 of 5,000 never ended. The servers took 3.2 million copies a second, of 5.6 million offered.
2. **Restarts began a storm of renewals.** From the first upgrades on, providers sent up to 70,000 `Extend` calls a second, 50 million in all, although no record was due. Half timed out.
3. **Failures multiplied.** At 900 s, 57,000 reads a second came with 35,000 walks, 12,000 requests for views and 22,000 relay calls. There were nearly as many retransmissions as calls.
4. **Slow servers were removed.** The listed servers fell from 1,800 to 1,263, of which the power loss explains 86. The coordinators were idle. Each removal caused more copies.
5. **Joins yielded to all of that.** 9 of the first wave's servers became ready in 12 minutes.

**Wrong guesses.** I expected the cost of a copy and of a join to be the limit, since the benchmarks measure those. They matter: a stored copy took 140 µs of machine time, 75 of it in the nodes, where the benchmark has 15. But the job failed on waiting and on feedback, which no run on one machine had shown. The estimate of 200 cores for the bulk writes was too low by a factor of four.

## Run 2: `9f75065`, 128 machines of 4 cores

The question: do the five causes above stay away at full size, and what limits the job next?

It ran on new machines of the same kind, after the first fix for each cause and cheaper syncs, joins and wake-ups. No violation. It answered **99.998%** of the lookups outside faults and 99.60% of all, and stored **60.56 million** of 60.57 million ids. It still **missed new-only**, so the step back went to serve-both.

| Phase | Limit, s | Half | 90% | Last | Computing, kernel, stolen, on disk, idle, % | Last tenth: busy, stolen, % | What the last waited for |
|---|---|---|---|---|---|---|---|
| Cold start | 70 | 70 | 72 | 72 | 3, 8, 6, 1, 82 | 13, 11 | settling |
| Bulk writes | 300 | 437 | 520 | 554 | 33, 23, 7, 3, 34 | 56, 10 | the p90 of a call grew to 150 s, and upgrades restarted unfinished calls |
| First wave | 100 | 274 | 569 | never | 31, 19, 8, 2, 41 | 66, 14 | catch-up |
| Prefer-new reaches the peers | 15 | 24 | 26 | 28 | 24, 16, 7, 2, 50 | 34, 6 | heartbeats and polling |
| Recovery from the split | 10 | 0 | 28 | see below | 47, 21, 8, 1, 23 | 68, 10 | one region that stayed held |
| Second wave | 70 | 142 | 259 | never | 29, 19, 8, 2, 42 | 61, 15 | catch-up |
| Recovery from the power loss | 10 | 0 | 2 | 4 | 16, 16, 10, 2, 56 | 32, 16 | removals |

A machine's recovery ends with its last failed lookup. The network as a whole was back at 99.9% after 1.4 s and 4.4 s.

| Lookups, ms | First provider, p50 / p99 | Not found, p50 / p99 |
|---|---|---|
| Bulk writes, at 230 s | 8 / 99 | 22 / 174 |
| First wave, at 480 s | 12 / 110 | 113 / 2,559 |
| Calm, at 660 s | 9 / 156 | 22 / 342 |
| Second wave, at 760 s | 20 / 237 | 79 / 3,282 |

The machines were no longer the limit, and **every phase now ended in a tail**. A server of the first wave was ready after 83 s in the median and 370 s at p90, while the median machine was 60 to 70% idle from 570 s on. The conversion pass waited for the slowest of its 256 ranges, at one page in 68 s. The bulk writes were cheaper partly because [best-effort writes](announcing.md) into v2 were postponed, which saves nothing in the end.

## Run 3: `b65c1a5`, 128 machines of 4 cores

The question: does the migration finish once the conversion pass no longer waits for its slowest ranges?

**It does.** Prefer-new was issued at 575 s, new-only at 945 s, and the step back at 1,063 s. No violation. It answered **99.997%** of the lookups outside faults and 99.62% of all, stored 60.56 million ids, and refused all 1,014 old readers in new-only. The network was back at 99.9% at once after the split, and 3.8 s after the power loss.

| Phase | Limit, s | Half | 90% | Last | Computing, kernel, stolen, on disk, idle, % | Last tenth: busy, stolen, % | What the last waited for |
|---|---|---|---|---|---|---|---|
| Cold start | 70 | 70 | 72 | 75 | 4, 9, 10, 1, 78 | 13, 15 | settling |
| Bulk writes | 300 | 454 | 570 | 653 | 32, 23, 10, 3, 33 | 54, 10 | slow servers' queues |
| First wave | 100 | 212 | 505 | never | 34, 20, 10, 2, 34 | 68, 22 | catch-up |
| Recovery from the split | 10 | 0 | 27 | 91 | 46, 21, 8, 1, 23 | 64, 7 | held regions |
| Second wave | 70 | 116 | 212 | never | 36, 20, 10, 2, 32 | 65, 18 | catch-up |
| New-only reaches the peers | 15 | 24 | 27 | 28 | 17, 16, 11, 2, 54 | 42, 16 | heartbeats and polling |
| Recovery from the power loss | 10 | 1 | 3 | 6 | 17, 17, 15, 2, 49 | 31, 17 | removals |

The last machines of a bulk write are no busier than the others, so they waited for other machines. The last of a wave are slower ones.

## Run 4: `a46ee41`, 128 machines of 4 cores

The question: do the fixes for the tails of bulk calls and of joins work at full size, and does the migration finish a second time?

It finished the migration at the same times, without a violation, but **missed two targets**: 99.79% of the lookups outside faults, and 57.7 million ids, or 95.2%. The checker lists 315 suspected losses, which are stored ids whose last lookup was `UNAVAILABLE`.

| Phase | Limit, s | Half | 90% | Last | Computing, kernel, stolen, on disk, idle, % | Last tenth: busy, stolen, % |
|---|---|---|---|---|---|---|
| Cold start | 70 | 70 | 72 | 73 | 4, 9, 11, 1, 76 | 14, 21 |
| Bulk writes | 300 | never | never | never | 38, 23, 12, 2, 25 | 63, 10 |
| First wave | 100 | 660 | never | never | 41, 22, 11, 1, 24 | 74, 11 |
| Recovery from the split | 10 | 30 | 73 | never | 57, 25, 10, 1, 8 | 79, 14 |
| Second wave | 70 | 409 | never | never | 43, 22, 11, 1, 23 | 70, 9 |
| New-only reaches the peers | 15 | 24 | 27 | 28 | 38, 21, 11, 1, 29 | 62, 5 |
| Recovery from the power loss | 10 | 19 | never | never | 35, 21, 11, 2, 32 | 61, 17 |

Both tails grew: the median bulk call at 140 s took 94 s instead of 25, and catch-up moved 132 GB instead of 99. Two things had changed. The code had the two fixes (`2d4d827` and `e11e4e1`), which only the simulator had supported. And the machines were worse: during the bulk writes, other guests took 36% of the CPU time at p90 and up to 89%, against 20 to 25% and 69%.

## Run 5: `a46ee41`, 124 machines of 4 cores

The question: was run 4 worse because of its machines or its code? The same binary runs once more, on new machines. The budget allows 124 of them.

**It points to the machines.** Other guests took 7 to 13% at p90 this time, and up to 75%. The run finished the migration without a violation, answered 99.989% of the lookups outside faults, and stored 60.56 million ids. It cannot show whether the two fixes help or harm on machines like those of run 4, since no run of the earlier code had such machines.

| Phase | Limit, s | Half | 90% | Last | Computing, kernel, stolen, on disk, idle, % | Last tenth: busy, stolen, % |
|---|---|---|---|---|---|---|
| Cold start | 70 | 70 | 72 | 73 | 4, 9, 3, 1, 83 | 13, 2 |
| Bulk writes | 300 | 447 | 497 | 518 | 39, 28, 4, 3, 26 | 74, 4 |
| First wave | 100 | 173 | 230 | 462 | 39, 23, 3, 2, 34 | 85, 7 |
| Recovery from the split | 10 | 0 | 13 | 27 | 41, 22, 2, 1, 34 | 64, 2 |
| Second wave | 70 | 63 | 76 | 152 | 44, 24, 1, 2, 29 | 86, 3 |
| New-only reaches the peers | 15 | 25 | 27 | 29 | 13, 15, 2, 2, 69 | 27, 3 |
| Recovery from the power loss | 10 | 1 | 3 | 75 | 16, 17, 4, 2, 61 | 32, 1 |

| Lookups, ms | First provider, p50 / p99 | Not found, p50 / p99 |
|---|---|---|
| Calm | 11 / 75 | 19 / 129 |
| Bulk writes | 12 / 129 | 32 / 248 |
| First wave | 15 / 128 | 112 / 3,897 |
| Second wave | 14 / 73 | 27 / 143 |

The last machines of both waves were the busiest, at 85% against about 65%.

## Run 6: `93fde5e`, 124 machines of 4 cores

The question: is the p99 in the waves within twice the calm one, now that [a restarted server answers sooner](restart-waves.md), and do bulk calls still end in a tail?

It finished the migration without a violation, answered **99.999%** of the lookups outside faults, and stored 60.56 million ids. The network was back at 99.9% at once after the split, and 5.1 s after the power loss. One stored id is a suspected loss: its only lookup after the power loss was `UNAVAILABLE`. The second wave met the target for the p99, and the first missed it with 2.5 times.

| Phase | Limit, s | Half | 90% | Last | Computing, kernel, stolen, on disk, idle, % | Last tenth: busy, stolen, % |
|---|---|---|---|---|---|---|
| Cold start | 70 | 70 | 72 | 72 | 4, 9, 4, 1, 83 | 13, 2 |
| Bulk writes | 300 | 422 | 431 | 444 | 35, 31, 6, 3, 25 | 67, 12 |
| First wave | 100 | 106 | 133 | 657 | 35, 27, 5, 3, 31 | 71, 19 |
| Recovery from the split | 10 | 0 | 12 | never | 41, 26, 5, 1, 27 | 80, 4 |
| Second wave | 70 | 61 | 77 | 293 | 48, 27, 4, 2, 20 | 83, 9 |
| New-only reaches the peers | 15 | 25 | 27 | 28 | 14, 18, 3, 2, 64 | 35, 1 |
| Recovery from the power loss | 10 | 1 | 24 | 90 | 22, 22, 4, 2, 51 | 42, 3 |

Only 9 lookups failed outside faults, so the last recoveries rest on single lookups. [Run 7](thousand-machines.md) had 500 machines.

## Runs 8 and 9: `6739bd8b`, 124 machines of 4 cores

The questions: does `scale-overload.json`, which upgrades and splits the network during the first announce, pass at full size? And in `peak-faults.json`, does the network recover by itself from faults at peak traffic?

Each scenario ran once, on the same machines, with the commands above. Other guests took about 10% of the CPU time, and starved one machine. Times count from the first start; the load, and the windows in a scenario's file, start at 120 s.

**Both fail,** though without a violation or a wrong answer in 3.75 million lookups. The checker lists 4 and 15,493 suspected losses: stored ids whose last lookup was `UNAVAILABLE`.

### Run 8: `scale-overload.json`

**70.6%** of the 60 million ids became `STORED`, and the migration did not reach new-only. Outside faults it answered 99.91% of all lookups, and 99.82% of those for absent content. There, a new reader had its first provider after 39 / 484 ms (p50 / p99), and a proof of absence after 155 / 1,023 ms.

| Phase | Limit, s | Half | 90% | Last | Computing, kernel, stolen, on disk, idle, % | Servers in catch-up, % |
|---|---|---|---|---|---|---|
| Cold start | 70 | 70 | 72 | 73 | 4, 9, 9, 1, 78 | 0 |
| Bulk writes | 300 | never | never | never | 47, 29, 10, 1, 13 | 31 |
| First wave | 100 | 103 | never | never | 48, 28, 10, 1, 13 | 34 |
| Recovery from the split | 10 | 86 | never | never | 53, 28, 9, 0, 9 | 49 |
| Second wave | 70 | never | never | never | 53, 28, 9, 0, 9 | 49 |
| Recovery from the power loss | 10 | 5 | 50 | 79 | 55, 30, 9, 0, 6 | 49 |
| The step back reaches the peers | 15 | 24 | 27 | 28 | 56, 27, 9, 0, 8 | 61 |

Prefer-new began at 328 s, and the split lasted from 360 to 385 s. After it the peers never used less than 300 cores, or sent less than 520 MB/s.

| The 10 s from | Catch-up; filters; repair, MB | `Store` of announces, MB | `Extend` calls | Ids completed a second, over that minute |
|---|---|---|---|---|
| 200 s | 352; 76; 171 | 4,190 | 27,000 | 226,000 |
| 500 s | 1,371; 721; 359 | 1,872 | 72,000 | 14,000 |
| 700 s | 1,787; 558; 840 | 1,164 | 140,000 | 4,500 |
| 770 s | 2,122; 421; 989 | 689 | 209,000 | 28,000 |

Catch-up did not end ([bug 377](bug-377-catch-up-does-not-end.md)). 771 servers were in it at the last upgrade, at 450 s, 786 at 560 s, and 921 at the end. Its traffic fell by half between 410 and 560 s, and grew after each later event: the power loss at 570 s, the declaration at 620 s and the step back at 660 s. In all, it moved 75 GB for records and 31 GB for key filters. Of the 4,298 bulk calls that ended, 677 took more than twice their timeout, and one took 514 s.

### Run 9: `peak-faults.json`

The checker does not count an overload as a fault, so only the windows say how this run went.

| Window, s | Lookups offered a second | Stored content found | Never-announced content definite | First provider; not found, p50 ms |
|---|---|---|---|---|
| 200 to 240, beside the bulk writes | 1,300 | all but 2 lookups of both kinds | | 26; 141 |
| 250 to 270 | 10,300 | 99.7% | 96.5% | 60; 550 |
| 272 to 279 | 20,000 | 69% | 26% | 1,900; failed |
| 290 to 319, 5% of the machines lose power | 19,000 | **46%** | **13%** | failed |
| 370 to 389 | 60,000 | 20% | 7% | failed |
| 410 to 450, calm again | 1,300 | | about 99% | 9; 32 |
| 570 to 589, 100 s after all servers regained power | 1,300 | 99.98% | **70%** | 10; 100 |
| 690 to 715, 90 s after a quarter is lost too | 1,000 | 99.94% | **72%** | 10; 90 |

- **Bulk writes.** 2,000 providers offered 12 million ids in 75 s. Half of the machines were done after 326 s and 90% after 389 s, with 37, 33, 11, 1 and 17% in the five columns above. A `Store` had about 29 copies, and each of the 14.9 million came with an `Intent` and a `Reserve`. That is over 100 µs a copy, against 15 in the benchmark.
- **Overload.** The network answered 8,000 of 60,000 lookups a second, and was back within 20 s of the end of each overload. A quarter of those answers were proofs of absence, while 80% of the lookups of stored content failed.
- **The power loss of all servers.** Afterwards they spent 78% of their time in catch-up, on machines that were 36% idle, and 1,215 were still in it at the end. Churn removed a few servers at that time, so bug 149 explains a part.
- **The loss of a quarter.** 96% of the lookups of withdrawn content were then `UNAVAILABLE`.

## Run 10: `fc6a40cf`, 62 machines of 4 cores

The question: runs 8 and 9 have no profile, and a call took over 500 µs there, where one machine has a fifth of that. Which functions and which roles take that time during small bulk writes, at peak traffic, and after a power loss? Only separate machines have a cold process and a first contact for most calls. Half of `peak-faults.json` on half of the machines has the same load for each core, and still has 900 servers.

No violation. The bulk writes ended after 107 s, and 100 s after the power loss 3% of the absent lookups failed. At half of the peak rate of 20,000, the loss of 5% of the machines left 60% of the stored content found. The profiles are `perf record -a -g` for 8 s on four machines, with 3 to 7% of the CPU time stolen.

| Share of all cores, % | Servers | Clients | Tunnel and kernel threads | Idle |
|---|---|---|---|---|
| Bulk writes | 44 | 22 | 16 | 14 |
| Peak lookups | 27 | 46 | 17 | 6 |
| Calm | 9 | 5 | 5 | 78 |

At the peak, 248 cores handled 280,000 calls a second, 24 for each lookup. X25519 took under a tenth, allocation and garbage collection a tenth, and the schedulers another. So the work went into fewer calls and wake-ups: [calls](call-cost.md), [routing](routing-costs.md), [shedding](first-providers-first.md), [queued Stores](queued-stores.md), [small writes](small-writes.md), [recovery's share](recovery-share.md) and [filter pulls](filter-pulls.md).

## Runs 11 and 12: `efcd41c4`, 124 machines of 4 cores

The questions: do the first changes, each measured on 4 cores or in the simulator, end catch-up and hold the peak at full size, and where does the time go then? Run 10 showed that half the size hides most of the cost of small writes, so these have the full size.

Run 11 is `peak-faults.json`, and run 12 `scale-overload.json`. Run 12 showed [bug 460](bug-460-probes-of-a-dead-contact-block-lookups.md). Three more runs followed on the same machines: `6739bd8b`, in order to separate the code from the machines, and both scenarios with the later changes. Each column is one run, and **none had a violation.** Other guests took 3 to 8% of the CPU time, against 10% in runs 8 and 9.

| `peak-faults.json` | Run 9: `6739bd8b`, other machines | Run 13: `6739bd8b` | Run 11: `efcd41c4` | Run 15: `d1134e33` | Target |
|---|---|---|---|---|---|
| Bulk writes: half; 90%; last, s. The limit is 75. | 326; 389 | 235; 245; 290 | 121; 128; 145 | 107; 138; 167 | 150 for 90% |
| Computing, kernel, stolen, on disk, idle until 90%, % | 37, 33, 11, 1, 17 | 40, 34, 7, 2, 18 | 32, 30, 5, 2, 30 | 30, 23, 4, 2, 41 | |
| `Intent`; `Reserve`; `Store`, million calls | 14; 14; 15 | 14; 11; 15 | 14; 3; 15 | 14; 2; 15 | |
| Ids `STORED`, % | 98.0 | 99.78 | 99.81 | 99.81 | 99 |
| 20,000/s: stored; never announced, % | 69; 26 | 89.1; 50.4 | 99.97; 86.5 | 99.996; 99.94 | 99.9 |
| The same: first provider, p50 / p99 ms | 1,900 / failed | 601 / failed | 23 / 492 | 20 / 406 | |
| 5% of the machines down: stored; never announced, % | 46; 13 | 51.6; 16.3 | 99.80; 63.7 | **99.76**; 65.4 | 99.9 for stored |
| 60,000/s: stored content found a second; never announced, % | 6,000; 7 | 7,300; 12.2 | 22,900; 1.8 | 23,000; 2.3 | 20,000 |
| 100 s after the power loss: never announced, % | 70 | 98.4 | 98.5 | **86.4** | only a missing server's keys fail |
| A quarter lost: stored; withdrawn; never announced, % | 99.94; 4; 72 | 100; 5.7; 97.0 | 99.88; 6.8; 98.9 | 99.97; 6.2; 87.5 | |
| The same: first provider, p50 ms | 10 | 7 | 40 | **39** | |

**The machines explain much of run 9.** The same code was over a third faster on these, and lost 1.6% instead of 30% after the power loss. So no run shows a gain for [bug 379](bug-379-no-recovery-from-a-power-loss.md). The 24,057 ids without a result are the same in runs 11, 13 and 15, and about the remaining offers of the lost quarter.

| `scale-overload.json` | Run 8: `6739bd8b`, other machines | Run 12: `efcd41c4` | Run 14: `62990004` | Target |
|---|---|---|---|---|
| Ids `STORED`, % | 70.6 | 91.6 | **85.8** | 99 |
| Outside faults: stored; absent lookups, % | 99.998; 99.82 | 99.69; 99.25 | 100; 99.94 | 99.9 |
| Servers in catch-up 110 s after the last upgrade | 786 | 259 | **314** | under 18 |
| Bulk writes: 90% of the machines | never | never | **never** | 600 s |
| Replies of catch-up, GB | 73 | 103 | 113 | |

`6739bd8b` did not run that scenario on these machines, so part of its gain may be theirs. Run 14 in detail:

| Phase | Limit, s | Half | 90% | Last | Computing, kernel, stolen, on disk, idle, % | Servers in catch-up, % | Last tenth: busy, stolen, % |
|---|---|---|---|---|---|---|---|
| Cold start | 70 | 70 | 72 | 73 | 3, 5, 3, 0, 88 | 0 | 8, 3 |
| Bulk writes | 300 | never | never | never | 42, 22, 4, 2, 31 | 12 | 61, 4 |
| First wave | 100 | 94 | 104 | never | 39, 25, 5, 3, 29 | 1 | 74, 14 |
| Recovery from the split | 10 | 50 | 69 | never | 63, 25, 5, 0, 7 | 29 | 88, 4 |
| Second wave | 70 | 175 | never | never | 43, 19, 4, 1, 33 | 19 | 76, 8 |
| Recovery from the power loss | 10 | 3 | 16 | 95 | 45, 19, 3, 1, 32 | 16 | 69, 5 |
| The step back reaches the peers | 15 | 25 | 27 | 29 | 31, 16, 3, 1, 49 | 16 | 61, 4 |

### What the changes cost a calm network

`lookup.json` ran once at `6739bd8b` and at `40a9ede9`, side by side on 12 cores each, with 0.3% stolen. A new client's first provider took 37 / 142 and 37 / 143 ms (p50 / p99), and absence 287 / 496 and 287 / 522 ms. The whole run took 499 and 433 s of CPU time.

The bulk stage of `BenchmarkAnnounce` on empty stores took 10.6, 10.0 and 9.1 µs a copy at `6739bd8b`, and 8.9, 8.8 and 9.0 at `62990004`, in alternating runs. The former lost 3 to 16% of the CPU time to other guests and the latter 1 to 3%, so that shows no gain. A server's resident memory rose from 77–87 to 91–92 MB.

## What stands in the way

- **A bulk call that meets the split waits for catch-up.** In run 14, the median call took 3 to 9 s if it began before the split at 360 s, and 357 s if it began in the next minute. The peers' cores fell from 350 to 150 meanwhile, so they mostly waited. Every call needs a quorum in every region, and the servers in catch-up are [on the busiest machines](bug-377-catch-up-does-not-end.md#what-remains-at-full-size), where copies go before writes. What a call waits for there was not traced.
- **Catch-up is not bounded by the gap.** It moves more bytes than before, since a laggard also pulls what it has missed outside its gap.
- **A proof of absence takes 20 reads,** and the profile is flat. The loss of 5% of the machines at the peak leaves too little CPU time for them.
- **A server that is lost or starved blocks its keys after a power loss.** Run 15 had 32% of the servers' time in catch-up then, and 370 refusals a second on machines that were 63% idle. One machine's reports of its usage came late, which suggests a starved one. A regression since run 11 is not excluded.
- **The first provider takes a hedge delay after the loss of a quarter.** That is new, and neither the simulator nor 150 real servers show it.
- **The slowest machines.** The same binary met the targets of availability on one set of machines and missed them on another. A server on a starved machine keeps its whole share of the keys.
