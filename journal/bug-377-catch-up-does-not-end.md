# Bug 377: catch-up does not end at full size

State: partly fixed

**Found by** a model that ran 20,000 peers on 124 machines of 4 cores, once, at `6739bd8b`. Another model traced it on one machine.

**How it shows.** In `scale-overload.json`, about 800 of 1,800 servers are in catch-up from the second wave of upgrades to the end, over 5 minutes later. Bulk announces fall to a tenth of their rate, and only 71% of the ids are `STORED`. No answer was wrong. This is [bug 9](bug-9-bulk-calls-at-scale.md) at full size. [Run 8](where-the-time-goes.md#run-8-scale-overloadjson) has the tables.

**Fix.** Recovery has [a share of its own](recovery-share.md) at both ends, and does less work. No rule of coverage and no message has changed. At full size, 259 and 314 servers were still in catch-up 110 s after the last upgrade in two runs, against 786 on slower machines. That page has the measurements, the cost, and what remains. The sections below describe `6739bd8b`.

**Tests.** `TestPullsFromStoresThatAreBeingWrittenEnd` and `TestSpreadSendsALaggardEachRecordAboutOnce` fail without the fix, and `replica/budget_test.go` tests the budgets. `lab/scenarios/catch-up-overload.json` has 60 servers on real processes. `make test` does not run it, and its verdict ignores catch-up, so read the servers' states:

```sh
taskset -c 0-3 bin/wayfern-lab run lab/scenarios/catch-up-overload.json --processes 0 --record-progress --history history.jsonl.gz
bin/wayfern-lab time-table history.jsonl.gz
```

A minute after the last upgrade, 28 to 43 servers were in catch-up in four runs. With the fix, 1 and 0 were in two runs. The simulator charges no time for scans, so the trace uses real processes.

## What remains at full size

At `efcd41c4`, 215 of those 259 servers had been in catch-up without a break since before the last upgrade. **Most are on the machines that are still saturated,** so the idle time of the others cannot help them:

| Servers in catch-up at 560 s, on one machine | Machines | Those servers in all | Idle; stolen from 450 to 560 s, % |
|---|---|---|---|
| none | 39 | 0 | 27; 4 |
| 1 or 2 | 50 | 67 | 19; 4 |
| 3 to 5 | 23 | 81 | 6; 6 |
| 6 or more | 13 | 111 | 4; 8 |

The histories do not say what each waits for. A slow server misses the most writes, and a copy pulls those too, so it probably has the most to pull and the least CPU time for it. The next step would be a copy of only what has arrived since the gap began.

## Cause

**A catch-up waits in its own server's queues.** It takes hundreds of small steps, since it compares its records with about 40 sources and pulls their filters. A server with late reads runs one step at a time, charges the wall time of each, and pauses after it. Bulk writes run the same budget into debt without waiting in that queue. Sessions keep their range locks and download tickets through these waits, so the others wait behind them.

These figures are of `6739bd8b` with temporary counters, from the run in the second row of the last table.

A server in catch-up had 39 sessions and 16 filter pulls open, and 33 steps queued. It ran 12 steps a second, in 6.5 turns. A step used 0.8 ms of CPU time and took 28 ms, with the waits for a core and the disk. So **its own steps got 1% of a core,** and for two-thirds of the time none ran.

| A copy's session waited for | Share of its time, % |
|---|---|
| the server's scheduler and planner: to plan a round; for the first digest; to store | 29; 8; 2 |
| another session's range lock | 27 |
| the download window | 26 |
| the pause that the source had named | 4 |
| the source's reply, timeouts included | 3 |

The planner is the narrowest point. It plans 4 rounds in one step, queues that step behind those of the filter pulls, and plans a round again if the window is then full. In another run, sessions whose first reply showed an empty source took 30 to 59 s to end. Outside a keyspace on which lookups depend, a copy is not urgent, and that held for two-thirds of the pending ones there.

| Purpose | Useful | Cost |
|---|---|---|
| Copies | 568,000 new records | replies of 97 MB with records and 185 MB without, or 500 B a record; 1,000 local entries scanned for each |
| Pulls from suspects and dependencies | 127,000 new records | replies of 25 and 15 MB; 260 entries scanned for each |
| Repair | 15,000 new records pulled, and 196,000 pushed | replies of 3 and 61 MB; 265 million entries scanned |
| Filter pulls | 3.5 million new entries, and 0.5 million raised | 37.6 million entries received, 484 MB in both directions; 57% of the steps |

Sources scanned another 459 million entries. Of the servers' 607 s of CPU time, offloaded work took 147 for announces, 66 for comparing and copying records, 43 for filters and 26 for `Extend`.

## The four suspects

| Suspect | Result |
|---|---|
| Comparisons of stores that are still being written | **The writes are the trigger.** If they end before the upgrades, a catch-up takes 0.4 s in the median instead of over 40 s, and a session 1.5 requests instead of 3.8. That control has a third of the ids and idle cores, so it does not separate the load from the differences. Comparisons are two-thirds of a copy's bytes, but skipping the most unequal ones gained nothing. |
| Copies that time out and start over | **Ruled out.** 2.5% of the sessions failed, and 1.8% repeated an earlier copy. No finished copy was discarded, and 98% of the pulled records were new. |
| Filter pulls from many sources | **Wasteful, but not the cause.** 89% of the received entries change nothing, probably because an intent goes to 13 of 20 replicas, so that any two filters differ. With nearly no filter pulls, catch-up was no faster. |
| Fills that renew what is not due | **Ruled out at this size.** `Extend` took 4% of the servers' CPU time. With the renewal cursor stopped, the stall and 31,000 such calls remained, against 24,000 to 35,000. The control above had 1,500, so most seem to retry or resume announces. |

## Experiments

Each row is one run on 4 cores, with a temporary patch. The host stole at most 0.4% of the CPU time. But other work shared the disk and the cores, and moved the results widely, so **only rows with the same letter, which ran at the same time, compare well.** The last upgrade is at 100 s of the load.

| Patch | Pair | Servers in catch-up at 110; 160 s | Ids `STORED`, % | Other work of low priority, % of the cores |
|---|---|---|---|---|
| none | | 42; 42 | 71 | 16 |
| none | | 38; 38 | 92 | 12 |
| none | A | 43; 43 | 44 | 27 |
| **scheduling, below** | A | **23; 4** | 40 | 30 |
| none | B | 32; 28 | 99 | 1 |
| skip the sources that have 512 fewer records (unsafe) | B | 35; 33 | 96 | 0 |
| the same | C | 22; 1 | 53 | 36 |
| scheduling, and whole filters without sketches | C | 27; 0 | 49 | 37 |
| steps of copies bypass the own scheduler | D | 30; 25 | 59 | 19 |
| no filter pulls unless the store is empty (unsafe) | D | 41; 40 | 74 | 13 |
| whole filters without sketches; no write of known entries | E | 46; 44 | 75 | 12 |
| 8 sessions at once, and any F+1 sources suffice (unsafe) | E | 29; 28 | 79 | 15 |
| no renewal cursor, and so no fills (unsafe) | F | 29; 28 | 99.5 | 1 |
| none, but 130,000 ids whose writes end first, and events 40 s later | F | 0 and 0, at 150 and 190 s | 100 | 32 |

The scheduling patch has five parts, which were not measured separately. It changes no rule of coverage and no message.

```diff
 // replica/budget.go
-for now := s.host.Uptime(); s.runningCount < s.budget.GetConcurrency(now); {
+for now := s.host.Uptime(); s.runningCount < 4; {
-	if pause := min(s.budget.GetPause(now), s.startTime-now); pause > 0 {
+	if pause := min(s.budget.GetPause(now), s.startTime-now); pause > 0 && s.hasOnlyUpkeepSteps() {
 func (b *Budget) Wait(pause wire.Pause, next func()) {
-	if pause == 0 {
+	if true {
 // reconcile/planner.go
-count := min(len(rc.planner.queue), maxDownloadLoad/maxRoundLoad)
+count := len(rc.planner.queue)
 // reconcile/range_locks.go, selectUnlocked
-if d.stage != stageStale && ...
+if d.remote.Entries.Count >= d.localCount+maxRoundLoad && d.stage != stageStale && ...
 // reconcile/round.go, getLoad
+if max(r.deficit, r.selectedCount) < maxRoundLoad {
+	return 0
+}
```

In pair A, the time in catch-up fell from 6,600 to 1,800 server-seconds, and a first provider took 48 / 642 ms (p50 / p99) against 49 / 768. But the patch removes the budget's protection, and **that run failed its check:** 4 of 2,468 absent lookups failed outside faults, and 0.6% of the finished ids were not `STORED`. 16% of the pulled records were duplicates, against 4%. It shows the cause, and is no fix.

**Wrong guesses.**

- I expected the cost of comparing unequal stores to be the limit: 98% of the decoded differences are records that only the copier has, and 85% of the sessions add under 10 records. Skipping such sources seemed to end the stall in pair C, but there the writes were slow and the budget was nearly never in debt. Pair B shows no gain.
- I expected the own scheduler alone to explain it. Without it, the waits moved to the sources' pauses and to the locks that are held during them.
- No patch made the announces faster. They are [bug 380](bug-380-many-small-providers.md).

## Proposed fixes, by expected gain

1. **Give due copies a share of their own,** before bulk writes, on both ends and in every keyspace. Charge CPU time or counted work instead of wall time, and let a step that waits for the disk release its turn.
2. **Take comparisons out of the planner's queue, the window and the locks.** Plan all waiting rounds in one step, end a session whose reply needs no plan at once, and hold no lock or ticket during a pause. With 1, this is the patch above.
3. **Start fewer sessions at once.** Stream from a few complete sources, and then compare with the others. With the unsafe limit, the bytes of comparisons fell by two-thirds.
4. **Make filter pulls cheap.** Write no page that changes nothing, and send no sketch where a third of the entries differ. Without sketches, their requests fell from about 250 to 2 MB, and all filter gaps had closed at 150 s, when 14 to 42 servers otherwise had one. But a third of those pulls timed out, so pages must still start small.

**Not shown.** These stores are at most a fifth of those at full size, where scans and streams weigh more. No patch has run there.

## Verification after a power loss

This is a first look at [bug 379](bug-379-no-recovery-from-a-power-loss.md), with the same peers, and a power loss of all servers for 10 s.

- **If all servers return,** verification ends. On real processes, with the writes finished and 0.1% stolen, 12 servers were unverified 10 s after the power returned, and none after 20 s. Its sessions spent 52% of their time in the scheduler's queue for their first digest, and 10% on replies. The filters' gaps lasted 10 s longer, since their pulls wait for two leases.
- **If one of the 60 crashes 2 s earlier,** it does not. In the simulator with `machines`, 21 to 29% of the new readers' lookups failed in each 20 s to the end, 100 s later. That is about half of the absent ones. Without that crash none failed. All 67 warnings of a stalled verification named a removed replica, and the failures had the text of the full-size run: "19 restarting, repairing or sending incomplete replies".

So the wait for a missing server, [bug 149](bug-149-slow-recovery.md), is enough to leave the cores idle and absence unproven. Its share at full size is still unknown, since the histories do not say what a verification awaits.
