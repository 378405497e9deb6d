# Lookups and catch-up in waves of restarts

**Problem.** In the first wave of the [fifth full-size run](where-the-time-goes.md), absent lookups took 112/3,897 ms (p50/p99), against 19/129 in calm. The target is twice the calm p99. Catch-up moved 82 GB of records and sketches, and half of the wave's servers were ready only after 173 s.

## What the histories showed

| Measurement in that run | Result |
|---|---|
| From a server's start to its first status, first wave; second wave | 5.9 s at p50 and 15.5 s at p90; 4.1 and 7.1 s |
| The same for a client, which includes a poll of 0 to 1 s | 0.7 and 1.2 s |
| CPU time of a start, from four profiles | About 1.9 s: two thirds for the index, a third for the key filter |
| Absent lookups of the first wave that took over 1 s | 2.8%, of old and new readers alike |
| Their requests, at the median | 21 before the wave, and 38 to 40 at its peak |
| Sampled background ids that were in v2 | 1 or 2 of 20 |
| Replies of catch-up: first wave; split and second wave; power loss | 41; 34; 5 GB |

So the tail was the opening of the store. At 0.44% of the servers a second and about 8 s each, 3 of 20 replicas are silent for 3% of the keys. A start of over 10 s also cost the lease, and so a removal, gaps and holds.

The median had another cause. A killed server withheld its coverage until it had compared its v1 store with about 30 others, which took up to a minute. With a fifth of the servers in that state, most lookups needed the key filters, and read every replica twice.

**Wrong guess:** that the bytes were those of the joins. v2 had few of the ids, so by elimination most were v1's: those comparisons, and the copies after churn and the split. Under bulk writes every source lacks other records, and a sketch pays 17 B for each. The counters do not separate the keyspaces.

## Changes

| Change | Gain by itself |
|---|---|
| The index is built in the background. Lookups read the rows meanwhile, and the keyspaces open in parallel. | One keyspace of a production server serves its first read after 0.34 s instead of 1.23 s (`BenchmarkServer`, 5 opens each, both with the next change). |
| The filter's log is sorted by radix and merged in batches of 512,000 | Not timed alone. It is the 0.34 s above, for 2 million keys. |
| A server adds its filter's answer unasked while a neighbor recovers | Simulated, with 3 replicas that verify and one down: each replica is read once instead of two or three times. |
| [An intact store](../docs/storage.md#intact-restarts) is not verified | Simulated: 5 killed servers cause no pull of records or filters. |

`BenchmarkRestart` kills 3 of 12 servers with 1.33 million copies and 4 million filter entries each, and starts them at once. Each cell is three restarts on one network, on 4 cores.

| | `26fc64f8` | All four changes |
|---|---|---|
| Until `NOT_FOUND`, idle cores | 3.2 to 3.9 s | 0.70 to 0.95 s |
| The same beside 4 busy processes a core | 20 to 26 s | 4.6 to 6.5 s |
| CPU time of all servers for one restart, idle cores | 4.7 to 5.3 s | 3.7 to 4.6 s |

The stores of that benchmark are equal, so its verifications are the cheapest possible. What remains of the silence is the filter's replay. The main job's filters have a sixth of those entries.

A lookup that is already waiting needs a little longer. With 3 of 20 small servers killed and one started again, 20 of 20 ended with `NOT_FOUND`, but 9 only 0.66 to 1.43 s after that server had its lease. After a pause instead of a kill, all of 10 ended within 0.2 s. The cause was not traced.

## Why an intact store needs no verification

A server verified after every unclean start because its disk might be a snapshot that is newer than its last accepted counter ([bug 13](bug-13-restored-disks.md)). Nothing on that disk can exclude it, but the kernel's memory can. With every confirmed write present, a restart differs from a pause only in what the server had not saved. It has forgotten views, which it treats as missed ones, and a fence, which its first grant replaces.

| Option | Decision |
|---|---|
| The same boot id and mount id as at the last start | Rejected on paper: `zfs rollback` keeps both. |
| A hash of the saved state in memory | Rejected on paper: a kill during a save would always look like a rollback. |
| The watermark in memory, alone | Unsafe. After a rollback, two histories have the same update numbers. |
| The watermark and a token for each process | Chosen. |

The token is deleted at the start and drawn after the first save. Otherwise a process that has found a rollback, and is killed before it saves that, would leave a store that looks intact. A process without the directory in memory deletes the token too. At first it did not, on the wrong guess that its counter would reveal any snapshot. A model that read the code saw that a snapshot of that process has its counter and the old token.

A model that read the rule noted that the wait for intents in flight was kept only in memory. Every start now repeats it. Another ran real processes for 270 s, with kills during starts, losses of power and 6 rollbacks in place. It found no violation, and each rollback was detected.

**Rejected: counting a server that is still loading its filter** toward the 18 leased replicas. It would end the silence at the lease, and is safe with honest servers. But 5 faulty ones could then deny a record while 4 holders load.

**Costs.** A corrupt table in a large store is found after the start, so it takes a second start to replace the store. A killed server gets the writes that it missed from repair, within 10 minutes, instead of at once. The first version of the background build failed for good after a transient error, such as a full disk; it now starts over.

## At full size

The sixth run of `scale-production.json`, on 124 machines of 4 cores, had these changes and others. Its machines were new ones, and lost a little more time to other guests than the fifth's.

| | Run 5 | Run 6 |
|---|---|---|
| From a server's start to its first status, first wave: p50, p90 | 5.9, 15.5 s | 1.4, 3.2 s |
| Absent lookups, p50/p99: calm | 19/129 ms | 19/117 ms |
| The 75 s before the first wave, under bulk writes | | 31/243 ms |
| First wave | 112/3,897 ms | 37/290 ms |
| Second wave | 27/143 ms | 42/201 ms |
| Absent lookups of the first wave over 1 s | 2.8% | 0.02% |
| First wave until ready, of 100 s at the limit: half, 90%, last | 173, 230, 462 s | 106, 133, 657 s |
| Catch-up: replies with records; filter pulls, both ways | 82; 31 GB | 63; 9 GB |
| The records' part in the first wave | 41 GB | 19 GB |

**The second wave meets the target, at 1.7 times the calm p99. The first misses it, at 2.5 times.** The limit is now CPU time on the readers' own machines:

- The bulk writes, which overlap the first wave, give 2.1 times by themselves.
- Of the wave's lookups over 250 ms, 59% were made on 5 machines that lost 33 to 48% of their cores to other guests.
- Without the readers on the 6 machines that lost over 25%, the wave has 208 ms and calm 115, which is 1.8 times.

The last tenth of the wave's servers was also on machines with 19% of stolen time, against 5% in all. More than half of the remaining bytes follow the split, after which 30% of the servers rejoin and compare their stores with all sources. Those sketches still pay for the records that a source lacks. Repair now moves some of the missed writes: it took 31 GB instead of 21.
