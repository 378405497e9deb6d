# The key filter's table, coverage and reads

[The model](key-filter-model.md) has the rules, and the [manual](../docs/key-filter.md) the result. This entry has the choices in between.

## The problem

After the loss of 15 of 60 servers, no lookup of absent content was definite for 49 h. Those lookups waited out their timeouts, and the p99 of stored content rose from 32 ms to 2.6 s.

## The table

A full server has about 2 million entries in each keyspace.

| Option | Memory an entry | Outcome |
|---|---|---|
| 64-bit fingerprint and two times | 16 B | 64 MB for two keyspaces, before garbage |
| 44-bit fingerprint and one time in seconds, in shards of 12 bits | 8 B | chosen. A second map has an expiry only while it is after the deadline. |

44 bits are a reader's 28-bit prefix among 60,000 servers and a 16-bit label, so a longer fingerprint would prevent no false match. Both times round up, so an entry still outlasts its deadline. The first durable form had a Pebble row for each fingerprint. That was estimated at 6 of a copy's 15 µs, and became a log.

A handoff deletes no entry. That costs memory for K, but no copy can race with a deletion.

## Where the product differs from the model

| First model | Product | Why |
|---|---|---|
| An unclean start begins a new epoch. | The server waits 2 L, and copies within the same view. A writer counts only the acknowledgements of one L. | A new view for each restart would reach every reader. The new epoch only had to end the intents in flight. |
| Restarted servers cover their epoch only by a copy from Q others. | Also by pulling every replica of that view, and every present one. | After a power loss nobody would be a source for 7 days. The union lacks an entry only if all its holders were rolled back, which already loses the record ([bug 13](bug-13-restored-disks.md)). |
| A gap ends K + 4ε after Q replicas were fenced, by global knowledge. | It ends H + K + 4ε after its epoch. A hold that outlasts H, or a shorter K, suspends that for the whole network. | Coordinators already prolong the holds of a majority that may still take writes, so no new report is needed. |
| A replica counts if it covers each epoch or Q sources do. | R leased replicas, and Q covering servers for each epoch. | It is the same condition when Q is 10, and needs no list of sources in a reply. |

The model [now has](key-filter-model.md#the-products-coverage-rules) the first three. Directed tests and `test/mutation` check the code. One case remains, by reading: if over two thirds of the servers are silent for 7 days, nobody becomes a suspect, and the horizon passes. An absence quorum has the same limit after H.

## Copies

| Design | Result |
|---|---|
| Bisect by digests, 16 parts a round | Cheap when idle. Under bulk writes every pair differs by the entries in flight, and a pull took over 10 rounds: 60 to 80 MB of requests among 60 servers. |
| A digest, and then a sketch | 3 requests and 17 kB for 400 scattered differences among 30,000 entries. Chosen. |
| Compare the latest expiries first | A return with 1,500 refreshed entries of 60,000 moves 49 kB, and a join 478 kB. Kept for a server's first stream. |
| A pull after every copy or verification of records | Removed. It made `PullFilter` the most frequent background call, and one timeout repeated the comparison of the records. |
| Pull from 11 sources a key, and wait up to a minute after 1 or 2 removals | With the row above, 4,119 calls became 2,594 in a simulated upgrade wave of 72 servers. The removal and the wait alone gave 3,951. In a cold start the choice of sources gains nothing. |

**A cost that showed late.** In `BenchmarkCatchUp`, the replies for a full join of 3.9 million entries grew from 40 MB to 67 MB with these changes. It was not profiled. The likely cause is that a source sends a whole range once the puller lacks a fifth of it, where bisecting needed half, and that sources overlap only in part.

The design asked for the deadlines before any coverage of records. That is not needed, since a claim with a stale deadline is dormant and blocks absence instead of vanishing.

A tester, a model, showed on real processes that one source could give all its successors entries that last 3 years. Lowering such a time silently would be unsafe after a real change of `record_lifetime`, so the source also stops counting.

## Reads

An answer in every reply would add about 50 B to each of 20. So only a replica without authority sends one unasked, and the reader then asks the others. A wrong guess: "without authority" at first included servers whose keys end inside the reader's prefix, and a calm network sent 25 answers in 40 lookups.

Stored content was slow in a hold for two reasons. Real processes, 60 servers of which 15 are lost, 100 lookups a second, one run each:

| Code | p99 of stored content in the hold |
|---|---|
| no filter | 2.6 s |
| filters, so absent lookups no longer wait | 107 ms |
| a lookup with a provider ends at 18 replies if no absence quorum can follow | 48 ms, and 52 ms before the loss, on busy cores |

The last change first reached only old readers, because a new one also waited for the keyspace that could not prove anything.

## Results

| Target | Measured | Method |
|---|---|---|
| 99.9% after the loss of 5% or 10% of 1,000 servers | 100% and 100% of 4,265 | `rack-loss.json`, simulated, from 30 s after the fault, one run each |
| 99% after 25% | 99.77%, and 99.74% on the final code | the same |
| 96% beside a split of 30% | 98.92% | the same |
| 99.99% at 30% crashes an hour | no sampled key was held and without a filter quorum; 0.20% were held | the first 12 h of `TestChurnIsNoSplit -full-soak`, 7.2 million keys. It models the membership only, and omits colliding labels. |
| 99.9% of all calls outside faults, in 3,000 seeds | **missed**: 99.35% of 39,995, in 500 seeds, without a violation | 100 seeds from 920001 and 400 from 4220000, at three commits |

Of the 17 seeds among the first 100 with a failed call outside faults, 5 had a failed announce among at most 14 servers. In 3 others, most of a replica set had been wiped at once. The rest were not traced.

On real processes, `rack_loss_blocks_absence.py`, `rolling_wipe_with_one_suspect.py`, `crash_during_wiped_restart.py` and `churn_with_bulk_writes.py` passed one run each. They, and the simulated runs, preceded the last two rows under Copies. The first script passed again afterwards. Two other cases [need an operator](operator-remedies.md).

A quorum of 12 is [built and off](../docs/key-filter.md#a-quorum-of-12).

That soak held 0.74% of the keys after 18 h, where [the last recorded run](split-detection.md#holds-until-expiry) had 0.05% after 24 h. The difference was not traced.
