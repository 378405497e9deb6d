# Bulk calls of many providers

Problem: in the main job, 5,000 providers write 60 million ids to 1,800 servers. Each call meets nearly every server for the first time. On 128 machines, a call of 10,000 ids took 94 to 250 s, 3,000 calls never ended, and restarts then started 70,000 `Extend`s a second.

Figures are single runs in the simulator, unless noted. [A later entry](calls-beside-slow-servers.md) replaces the rules for late samples and for blocking writes, and removes the slowdowns that this one ends with.

## The floor

A **pair** is one provider and one server in one keyspace. It needs a handshake, a `Store` for each 30 kB, and an intent for 11 of 20 replicas. Two intents more cover dead replicas. A `Store` above 8 kB needs a grant, which the intent's reply can carry.

| Requests a pair, at `f01beafe` | Intent | `Reserve` | Probe | `Store` | All |
|---|---|---|---|---|---|
| 12,000 ids, 1,800 idle servers, worldwide delays | 0.93 | 0.38 | 0.26 | 1 | 2.6 |
| 256 ids, the same network | 0.84 | 0 | 0 | 1 | 1.8 |
| 90 servers on busy cores | 1.0 | 1.4 | 1.3 | 1.8 | 5.6 |
| the same, overloaded | 1.1 | 6.7 | 1.4 | 1.6 | 10.8 |
| floor for 12,000 ids | 0.65 | 0.35 | 0 | 1 | 2.0 |

So an idle network was near the floor, and load multiplied the requests. The entries are 105 to 119 B a copy, of which 64 are the signature, so their packets have no slack. Views are under 2% of the requests; one fetch for all regions would gain latency, but no CPU time, and was not built.

## Requests under load

The busy network has 90 servers and 200 clients on 48 one-core machines of a quarter of the speed, with 130 µs a packet. 150 providers write 100,000 ids in 40 s, or 130,000 in 20 s for the overload.

| Change | Reason | Gain by itself |
|---|---|---|
| A request keeps 30 kB if the link has carried that in 20 ms, and round trips omit the time in the server | The window took busy cores for a full link, and fell to requests of 8 kB, each with a probe. | busy: `Store`s 28,150 to 19,045; probes 21,111 to 9,365 |
| Spare replicas get an intent only after 1 s without a reply | The wait followed the round trips to near contacts, and ended before a first contact could answer. | overloaded: 17.8 to 15.3 replicas a key |
| A busy server's retry delay follows its grants' real rate | The estimate omitted the pauses of the budget. | overloaded: `Reserve`s 99,705 to 40,183 with three quarters of the estimate |
| Each claim of a call is signed once | It was signed for each keyspace. | 26 µs an id, by calculation |

Together they took the overload from 962,000 packets and 1,366 CPU seconds to 793,000 and 1,175. It lasted 67 s instead of 66, because the budgets of a few servers set the pace.

- Three quarters of the estimate slowed `TestBusyServersGetEachEntryAboutOnce` from 11.1 to 14.1 s: late returns leave the server idle, which lengthens the next estimate. It is now half, with 11.5 s.
- A link with a short queue delivers a request promptly or not at all. Its losses now suspend the larger requests for a minute.

## Slow servers

On the machines there were only 0.9 `Reserve`s a pair, so servers rarely refused. The providers' windows were the limit: each sent 135 to 400 kB/s, and one slow server filled a window of 8 kB. On a link that has shown itself fast, the window now shrinks only after three late samples in a row.

A region also makes room for the next once half of its servers have finished, and its other transfers go on until the last region starts. With a third of the servers 2 s late, a call then waits for them once instead of once for each four regions. With 12% of the machines at a 25th of the speed, I measured no gain: the median call took 1.2 s before and 1.1 s after. A quorum rarely needs so few servers.

I also gave transfers that no quorum needed the lowest rank at a busy server. Calls then waited longer for them, and the test above stored a quarter fewer ids in time. It was dropped.

## Waiters that have left

The second run on 128 machines stored all 60 million ids, with 2.7 requests a pair. Its calls took either about 3 s, 35 s or 95 s, on fast and slow machines and in both versions alike. Those are multiples of the longest retry delay, 30 s.

Most calls don't need a slow server, and end without it. Their places stay in its queue until their retry time, so it tells everyone to wait for hundreds of writes that never come. Meanwhile new arrivals get its grants. A call whose quorum did need it drew one chance in 30 s.

A waiting transfer now checks each second whether half of its region has finished and one of its cells is still unconfirmed. It then asks again at once, with an hour added to its age.

| 150 servers, 22% of the machines at a 33rd of the speed | Median call | 80% of calls | Half of the ids | `Reserve`s |
|---|---|---|---|---|
| before | 34.2 s | 46.7 s | 68.2 s | 13,500 |
| after | 2.4 s | 3.3 s | 38.3 s | 10,632 |

The ids are offered over 65 s. The other calls are presumably those of the providers on slow machines. My first scenarios of slow servers lasted 8 to 20 s, too short for such a queue to grow.

## Best-effort writes

In serve-both, v2 is 29% of the main job's copies, and more than doubles the load of each upgraded server. A write of over 16 ids now omits its remaining v2 regions while over a quarter of the provider's last 64 replies report a queue. That postpones those copies to the paced lap, and does not save them. It omits whole regions, because repair would complete a partial write at a higher cost.

## Retries

No call failed before the upgrades. Then each restart interrupted a call. The provider retried its ids with two rounds of `Extend`s, while the application repeated the call. Each failing region was tried again every few seconds, by 8 regions at once.

| Change | Effect |
|---|---|
| A call takes over the waiting retries of its ids | A repeated call sends no `Extend`. |
| No second comparison with servers that have shown nothing | A retry, and each page of a fill, sends half the `Extend`s. |
| All writes of a provider share one backoff | After 8 attempts without a confirmation they slow to one in 10 s. Calls of up to 16 ids, and first attempts other than retries of new ids, are exempt. |
| The check for a restored catalog slows down after 4 regions | It asks about 18 regions in the first 17 minutes instead of all 64, by calculation. |

With 120 overloaded servers, and 40% of all peers upgraded during the writes, these took the `Extend`s from 78,156 to 29,583, and the stored ids from 59,485 to 71,808 of 100,000. I did not run them one by one.

A test then showed an older fault. A retry's digests had only its unconfirmed ids, and servers count all in the range. After a change of the view both kinds share cells, so those went to all 20 replicas again. The digests now have the write's finished ids too.

## One provider, and small ones

`announce.json` with 300 upgraded servers in one process on 3 cores, stores on ext4, 60,000 ids and 16 small providers. Each commit ran twice, alternately, beside a nearly idle network of 60 servers.

| | `9970e67` | `2d4d8272` | Target |
|---|---|---|---|
| bulk, ids a second | 1,502; 1,439 | 4,609; 4,272 | 2.2 times, for 3 times kad-dht's |
| bulk, µs a copy | 26.8; 24.6 | 10.1; 9.7 | 15 |
| lookup p99 meanwhile, ms | 281; 306 | 355; 642 | |
| 100 ids, ms an id | 9.4; 10.6 | 8.8; 8.5 | 9, with a process for each peer |
| their renewal, ms an id | 12.0; 7.9 | 6.8; 7.3 | 3 |

Most of the bulk gain is the servers'. kad-dht and the first million on 1,000 servers were not run.

What stands in the way:

- **A renewal of 100 ids** is 600 requests and 300 handshakes, at about 1.2 ms a request. The target allows 0.5 ms. The provider can't send fewer, unless one request carries both keyspaces, which would still need two fsyncs. An `Extend` that waits for a shared sync was not built.
- **Lookups are slower during the faster announce,** on cores that it nearly fills. I did not separate that from the larger windows.
- **One announce on a small network has become slower.** 20,000 ids on 60 servers in one process, with 1% loss, took 7.9, 14.8 and 7.7 s, against 5.5, 6.2 and 6.4 s at `f01beafe`. The CPU time a copy is about the same, and fewer cores are busy, so it waits more. The simulator, without CPU time, has the opposite: 3.5 s against 13.5. So I suspect that larger bursts make the servers' budgets pause, but the transport and the store changed too, and I did not bisect.

A single announce has a p50, p90 and p99 of 399, 544 and 703 ms, against a target of 720. That is the 600 announces of `lookup.json` without its readers, in the simulator.

## What slow links pay

`slow-links.json` with 90,000 ids, simulated once. The calm p99 is 84 ms to the first provider, and 167 ms for absence.

| | All ids stored | `Store`s | p99 in the first 20 s: first provider; absence |
|---|---|---|---|
| `f01beafe` | 26.7 s | 32,007 | 160; 306 ms |
| `2d4d8272` | 19.8 s | 18,683 | 187; 406 ms |

So the announce is faster, and lookups pay for it: absence takes 2.4 times its calm p99 instead of 1.8, and the target is 1.5. A link of 20 Mbit/s carries 30 kB in 12 ms, and so counts as fast. Halving `maxTransmissionTime` would exclude it; that was not tried, and may return busy machines to small requests.

## The comparison's timeout

`compare announce.json` never ended its pacing stage, which steps back and forward again. The stage before it crashes four servers. They can't learn the step back, so the next step rightly waits `write_grace`, an hour. The scenario now has 40 s, and the stage reports what it waits for. With 60 servers, the two stages hung before and finish now. The full size was not run.
