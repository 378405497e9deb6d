# Bug 379: absence does not recover after all servers lose power

State: partly fixed

**Found by** a model that ran 20,000 peers on 124 machines of 4 cores, once, at `6739bd8b`. Another model traced it.

**How it showed.** All servers lose power for 10 s. 100 s later, 30% of the lookups of never-announced content fail, on machines that are a third idle. A later loss of a quarter leaves 28% failing, and nearly all lookups of withdrawn content. 1,215 of 1,800 servers end in catch-up. Stored content is found.

## Cause

**A restarted server needed its own pull from every replica of a key,** and until then a reader needs an answer from all 20. So one server that is lost or slow blocks all its keys.

| Run | Absent lookups that fail after the restart |
|---|---|
| simulated, 400 servers that all return | none |
| the same, with churn and one server that does not return | 4%, to the end |
| on machines at half the size, with churn | 3%, from 30 s after the power to the end |
| simulated, 300 servers of which 3 drop 72% of their packets | 147 in the first 30 s, and then none |

**The first guess was wrong: a missing server blocks no keys but its own.** It is a replica of 20/n of the keys in each keyspace, and a new reader needs both. That is half of the absent lookups among 60 servers, and at most 2.5% among 1,800. `TestMissingServerBlocksOnlyItsOwnKeysAfterAPowerLoss` passes without any fix, also after the loss of a quarter.

So 30% takes about 15 such servers. The full-size run had one starved machine, which has 15, and 2,000 timeouts of each kind of pull in every 10 s, where the run at half the size had about 20 and 80. Its bulk writes had not ended either. That is an inference, since the histories do not say what a verification awaits.

A server counts as in catch-up while any of its keys waits, and one server shares keys with about 30 others in each keyspace. In the simulator, one missing server of 400 kept 7% in catch-up, and two with churn 22%. Fifteen of 1,800 explain most of the 1,215.

## Fixes

**Another server's pull stands for a slow replica.** It already did for a removed one. A slow server now has to finish one pull of each key instead of 19.

The argument: a verification pulls from X to get every record that X has at some time after the restart. Suppose that S began a pull from X after that restart, finished it, and has deleted nothing since. Then S has those records, with X's suspects and dependencies, and so does a server that then pulls from S. Its own pull could have been just as early. The rule has these limits:

- It applies only if the restart is the only cause. After a shrink or a waiver, pulls must begin after that.
- A notice that X has stopped counts only if it reaches the epoch of the request. X may have returned, and taken records since.
- At most F replicas of a key count that way, so one false report cannot replace the pulls.

No message changes, and earlier releases give the same reports.

**Fewer calls.** Whenever at most 2 replicas were unpulled, each pass probed all the others, and pulled again from each that had just finished. A pass now probes 4, and a stalled verification probes each source once in 4 L instead of once in L. [Filter pulls](filter-pulls.md) take a third of the calls if filters differ, and end sooner. That matters for a later loss: a replica that dies before its filter is pulled leaves a gap for 7 days.

| `power-loss.json`, simulated, one run each | `fc6a40cf` | before these fixes | after |
|---|---|---|---|
| Failed lookups after the power returns, of 3,493 in 60 s | 147 | 21 | 0 |
| `Reconcile` calls of catch-up in the first 20 s | 41,247 | 41,426 | 20,984 |

The last column has other changes too. In a similar run, these fixes alone took the calls from 48,120 to 22,756, and the failures from 22 to 0.

On real processes, 40 servers with 250,000 ids were on 4 cores, with at most 0.4% stolen, and 4 of them had missed 20 s of the writes. The last lookup failed 9 s after the power returned, against 12 s at `fc6a40cf`, in one run each. The later commit has other changes too, and its copies sent twice the bytes, which was not traced.

**At full size,** `peak-faults.json` ran once at `efcd41c4`, with the other changes for speed, and with churn. From 30 s after the power returned, 1.2 to 1.8% of the never-announced lookups failed in each 10 s. All 494 failed lookups from 60 to 110 s were under one 6-bit prefix of v1, and named restarting replicas. That is about the share of one server, and one had crashed for good 2 s after the restart; the histories lack its id. No other key failed. From 100 s after the loss of a quarter, under 1% failed. Filter pulls took 462,000 calls and 1.6 GB, against 2.1 million and 12.3 GB. No run at that size was without churn. **`6739bd8b` did as well on those machines, and a later run lost 14%,** so [the runs](where-the-time-goes.md#runs-11-and-12-efcd41c4-124-machines-of-4-cores) show no gain.

**Tests.** `TestAnotherServersPullFromASlowReplicaEndsTheWait` and `TestVerificationAfterAPowerLossTakesFewCalls` fail without the fixes. `TestPullFromBeforeARestartStandsForNoSlowReplica` and `TestIndirectPullsStandForAtMostFaultCountSources` check the limits.

**Cost.** A source that gains coverage long after a restart is noticed up to 4 L later instead of L.

## What cannot be fixed

**The keys of a server that does not return** wait for H or a waiver. That is [bug 149](bug-149-slow-recovery.md), and `TestRestartedServersProveAbsenceWithoutAReplicaThatNobodyHasPulled` is expected to fail. An intact log loses nothing, but a server cannot tell it from a snapshot, and the [guarantees](../docs/guarantees.md#fault-model) promise a write back while one holder is intact. [Four options](operator-remedies.md#a-power-loss-from-which-one-server-does-not-return) were rejected earlier. These are too:

| Option | Why not |
|---|---|
| Omit 2 replicas, as a reader does | It keeps the promise for a record on 3 intact holders, and gives up the one for 1 or 2. `TestRestoredServersWaitForTheIntactHolders` forbids it. It would end nearly all of these failures. |
| Await only a server whose last grant is later than the disk's last accepted counter | Without a grant it still takes writes after a listing check, and renewals for G. Replicas would have to sync each check. That would shorten the 20 s in which a loss counts by about 4. |
| Pull the filters at once, instead of 2 L after the restart | The lost replica may acknowledge an intent in flight after that pull. |
| A restarted server that has pulled every filter stands for a replica that is lost later | Only for servers that restarted before it, so for about half. |

**Withdrawn content after the loss of a quarter.** Nine keys in ten then have 3 suspects in each keyspace. Every reachable replica has the withdrawal, but that ends one provider's claim, and the filter's entry names no provider. Another provider may have reached only 3 of the suspects. Its intent leaves the survivors nothing new if its expiry is rounded to the same time, and otherwise what any later `Store` or refresh covers. `TestWithdrawalHidesNoOtherProviderOnLostHolders` is that case, and promise 5 forbids `NOT_FOUND` there.

A fix needs a filter entry for each claim, and an intent before each resend. That changes intents, refreshes, the stored filter and reads, and could prove nothing until 5 days after the last provider's upgrade. It was not built. `declare-crashed` ends the hold.
