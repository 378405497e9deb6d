# A share of its own for recovery

**Problem.** Catch-up waited behind bulk writes in its own server's queues, and got 1% of a core ([bug 377](bug-377-catch-up-does-not-end.md)). The longer it took, the more the stores differed, so under lasting writes it never ended.

## Method

`catch-up-overload.json` on 4 cores with `--processes 0`. The **heavy** variant offers 1.2 million ids over 170 s, in calls of 2,000. That is about twice what the cores can store, so its verdict always fails. Its last upgrade is at about 115 s. Temporary code logged each session's bytes, scans and waits.

Each row is one run, and includes the other changes of that hour. The host stole at most 0.2% of the CPU time. Compilers or tests disturbed the rows with a star. Differences of a fifth mean nothing.

| Code | Variant | Server-seconds in catch-up | Servers in it at 140; 180; 230 s | First provider, p50 / p99 ms | Absent lookups that failed outside faults, of 2,470 | Ids `STORED` |
|---|---|---|---|---|---|---|
| `fc6a40cf` * | plain | 2,667 | 32; 32; ended with the load | 27 / 387 | 18 | all |
| 1. own budgets | plain | 637 | 19; 1; 0 | 27 / 248 | 0 | all |
| 1 to 4 | plain | 415 | 10; 0; 0 | 5 / 261 | 0 | all |
| `fc6a40cf` | heavy | 6,883 | 41; 41; 41 | 45 / 323 | 0 | 627,000 |
| 1 | heavy | 1,785 | 21; 17; 8 | 38 / 264 | 0 | 499,000 |
| 2. kept sketches * | heavy | 2,105 | 24; 18; 9 | 27 / 274 | 0 | 549,000 |
| the same | heavy | 2,242 | 28; 20; 8 | 23 / 264 | 0 | 567,000 |
| 3. fewer witnesses, and cheaper filter pulls | heavy | 1,577 | 28; 8; 1 | 17 / 345 | 2 | 663,000 |
| 4. fullest sources first * | heavy | 1,618 | 27; 13; 0 | 20 / 312 | 4 | 577,000 |
| the same * | heavy | 1,675 | 26; 14; 2 | 22 / 326 | 4 | 617,000 |

## The changes

1. **Own budgets.** Recovery's steps, and the answers to other servers, have budgets of CPU time that bulk writes cannot spend, and workers of their own. A step that waits for an fsync holds no turn, a paused session holds no ticket or lock, and upkeep has another window. All waiting rounds are planned in one step. This is most of the gain.
2. **Kept sketches.** A session subtracts the sketch of its own scan as soon as the reply arrives, which fixes what it must move. Sketches are built during the scan, so a range of over 131,072 symbols is no longer scanned twice at each end. Comparisons have their own window, and wait for a lock only while that can shrink them. **By itself it gained nothing above:** scans fell from 400 to 320 entries a pulled record, but the early comparisons cost more bytes. It is kept for the scans of large stores, which took 8% of the machines during a verification at half of full size. That gain is calculated, not measured.
3. **Fewer witnesses.** Stores that each lack a quarter confirm almost nothing, yet every streamed page asked up to 21 times, in three waves, while it held its lock. A failed page now skips the witnesses for up to 31 more.
4. **Fullest sources first.** In turns of 3 s, 50 sessions each compared and pulled while the difference was still large. The records pulled from sources with fewer records than the copier fell from 636,000 to 229,000. The time hardly changed.
5. **Spreads skip laggards** at any load. All survivors spread at once, and pushed the same records to them. In `TestSpreadSendsALaggardEachRecordAboutOnce`, 10,000 missing copies took 12,722 transfers instead of 18,536.

`TestPullsFromStoresThatAreBeingWrittenEnd` has 18 pulls beside 1,000 writes a second, in virtual time:

| Code | Duration, s | Requests | Records | Replies, MB |
|---|---|---|---|---|
| `fc6a40cf` | not within 300 | 2,199 | 115,000 | 48 |
| 1 | 21.6 | 543 | 38,000 | 11.5 |
| 2 | 27.8 | 590 | 41,000 | 13.6 |
| 3 | 12.6 | 210 | 33,000 | 9.3 |
| 4 | 12.5 | 225 | 35,000 | 9.3 |

## At full size

`scale-overload.json` ran once on 124 machines at `efcd41c4`, which has 1 to 3. **It misses the target of under 1%.** The counts follow each server's last reported state, so they include the few that churn had stopped.

| | `6739bd8b` | `efcd41c4` |
|---|---|---|
| Servers in catch-up at the last upgrade, of 1,800 | 771 | about 490 |
| 110 s later | 786 | 259 |
| Ids `STORED` | 70.6% | 91.6% |
| Replies to copies, GB | 73 | 103 |
| Their calls; those refused | 2.5 million; 1,929 | 3.0 million; 130,665 |

[The bug's file](bug-377-catch-up-does-not-end.md#what-remains-at-full-size) says which servers those are. The refusals probably come from `maxReconcileLoad`: answers used to wait in their lane, which holds 64 or more, and now wait behind that limit of 24.

In `peak-faults.json`, 15 of catch-up's 20 GB moved in the 80 s after a quarter of the machines were lost. That is a quarter of the 59 GB of announces, so about the data that had to move.

## What it costs

- Recovery took 27 to 29% of the saturated cores. In the last three heavy runs, 2 to 4 absent lookups failed outside faults, against none before. That was not traced.
- **Where the kernel gives a server less than its budget, the budget protects nothing.** `saturated-waves.json` passed on 4 cores and on its own 3, which it no longer saturates. On 2, with 37 processes a core, servers were removed as suspects, and holds left 93.0% of the absent lookups definite. `fc6a40cf` had 100% beside it, although 20 of its servers were in catch-up at the end, against 1. That is one run each, and includes the transport's changes, so the cause is not established.
- `BenchmarkCatchUp` with 150,000 entries, one run each: a join took 13.2 µs and 150 B a copy, against 15.1 and 149. A return took 2.6 s of CPU time, against 1.9, and the same bytes.

## What failed, or was not built

- **Repair that leaves laggards to pull.** It saved as much as 5, but records that few replicas hold, withdrawals too, would have needed several intervals.
- **Charging recovery to the writes' budget too.** By calculation, a quarter of a core keeps that budget at its longest pause, on every source. Both budgets follow the read delay, so writes yield anyway.
- **CPU time for bulk writes and upkeep.** They keep wall time. It was not tried.
- **Comparing only what arrived since the gap began,** which would about halve a returning laggard's pull. No field of a record bounds its arrival, so it needs a log in the store and a new message.
- **Wrong guess:** that the waits for locks starved the sessions after 1. They only showed where a server without CPU time queues.

## What stands in the way

The heavy runs have 60 to 100 runnable threads on 4 cores. A server in catch-up has work running all the time, and the kernel gives it 4 to 6% of a core, far below its budget. It pulls up to 150,000 records, because it also lacks a third of the writes outside its gap. 2% of those are duplicates. Half of that CPU time is spent on the records: signatures 6, reading 4 and storing 3% of the cores. Scans and sketches take 10%, and comparisons are still nearly half of the bytes, since a sketch pays for the records that only the copier has.
