# Proven completeness

## Problem

[The sample](completeness-sample.md) could miss a provider with under 1 record in 100,000. One that it found blocked the mark until an operator gave its records up. Nothing checked a fill of v1, or a step to new-only without `await_complete` ([bug 202](bug-202-fill-slower-than-the-leases.md)).

A v1 holder has the multihash, and claims and leases are the same in both keyspaces. So it can write the v2 record itself.

## Decisions

The alternatives were reasoned, not built.

| Question | Chosen | Rejected |
|---|---|---|
| Who converts | One holder of each page, which the leader picks. A crash or a downgrade costs one retry. | Every holder: 20 times the requests. The closest one by itself: needs a takeover rule, and 60,000 reports. |
| What it reads | Its own page, for which it has coverage, plus the differences of all but 2 other replicas. Equal pages cost one digest each. | Its own page alone, which can lack a confirmed record, or one that only 3 old servers have. |
| What counts as present | A write quorum, in a pass that decides. | 3 holders: the retry of a failed write would find the copies of that write. |
| How it writes | The providers' writer, with the server's view as its credential. It has their quorum rule and flow control. | A second writer. |
| When | After the horizon, or when v1 writes are about to stop. | From the start of prefer-new. Providers batch by region. A holder's page scatters over all regions of v2, so each record needs its own 20 requests. |
| Later writes and renewals | A pass every third of `record_lifetime` − `reannounce_interval`, which asks 3 replicas. | A check at each write: the same checks once per interval, and a second mechanism. |
| Which lease is enough | One that lasts for three quarters of that margin, or as long as the one in v1. | The same lease. The two keyspaces are renewed at different times, so half of all records would be written again in each pass. |
| A range without an upgraded holder | It blocks the pass, and the status says so. At 70% a replica set has none with probability 3.5 × 10⁻¹¹. | A fallback to v1 for single ranges, which would put ranges into the policy. |
| A change of leader | The state has 16 bits of progress for each range, saved with each reading: at most 12 kB. | Finished ranges only. All ranges run at once, so all finish at the end. |

Both horizons stay. They are the proof for stored records, also of offline providers, and the model checks them. A pass can only delay a policy.

## A stop that fits 60 million records

Without `await_complete`, v1 writes stopped only after a whole pass. In `scale-production.json` that is 256 ranges of 457 pages, one page an epoch at best, and v2 lacks most records, since providers fill it over 22 h. By that count the pass needs over 8 minutes and 600 million requests, and the scenario has 2 minutes. No faster pass fits either: the first announce of those records takes all machines for 5 minutes.

| Option | Outcome |
|---|---|
| Stop at once, and convert afterwards | Rejected by reasoning: `TestRecordsOutlastAFillThatTheNetworkDelays` has servers that take no conversion, and nothing would show that before the stop. |
| Providers renew their v1 leases until they have filled v2 | Not built. New-only would still show the regions of their ids to v1 servers. |
| Stop once the pass is on schedule, and go on converting | Chosen. A small store still ends its pass first. A large one shows a rate, on a random sample of 131,072 records. |

The price is the outage that a slow provider's records survive after the stop: half of the margin instead of all of it, as during any fill. The default, `await_complete`, is unchanged.

Passes that no mark awaits are now spread over a third of the margin, and an epoch starts at most a sixteenth of the ranges, or 16. The pass begins when the gate may be met, with missing peers counted as upgraded, so it overlaps with the retention and the dwell.

With 90 simulated servers and a twentieth of the background ids for each, one run had all four phases on time and no failed call outside faults.

**The first rule failed at full size.** It required every range to be on schedule. On 128 machines, of which a tenth had lost much of their CPU time, 134 of 1,155 pages were refused, and the stop did not come in 260 s. The calls show 253 to 255 answered pages in each round of 256, so a few ranges kept failing; their reason was not recorded. A sample now needs three quarters of its ranges. Once most ranges have ended, the pass is no sample, and all must.

That run also had all ranges request their pages together, every 68 s, which took 100 cores for 10 s. Each page is now early by a random part of the last one's time.

The next run at full size finished the migration, and never waited for the pass. From the time at which 95% had upgraded, the step took:

| Wait | Seconds | What bounds it |
|---|---|---|
| Upgraded clients still count as old | 62 | L + G, and the census's two heartbeats |
| The dwell | 40 | two heartbeats and a renewal, and readings 5 s apart |
| The policy that stops v1 writes, and the timestamps of its predecessor | 72 | L + G + 2ε |

Only the first can shrink without a weaker promise. Servers would have to report the clients that changed version, with the corroboration that counts have.

## Fills of v1

No v2 holder can compute a v1 position, so only the provider knows whether it has filled v1. It says so in its leases, and a pass over v2 looks for them.

The first idea was to mark leases whenever the provider has unconfirmed work. Among 600,000 clients some always have, so v1 would never be complete. The mark is tied to the one fill that the policy started, and needs unexpired records in v2. No pass is awaited once v2 has too few members and no suspects, so a rollback of all servers still ends.

## Reads without v1

With a complete v2, a new reader needs no v1 read for a stored record: the horizon proves that. For an unconfirmed one it cannot be made safe. A write can reach v1 just after the pass has left its range, and a reader of v2 alone then sees what it would see without that write. Converting at each write would shorten that time, but not while the holder cannot reach v2, which is the likely reason for such a record. [Bug 14](bug-14-small-provider-only-in-v1.md) was that `NOT_FOUND`, and it is worse than a leaked prefix. So `skip_v1_reads` is off. With it, the time is at most one refresh instead of unbounded.

Any safe rule must therefore order the writes: nothing lives in v1 unless v2 has a trace of it. The key filter could be that trace, if a provider sent v1 no claim before its intent in v2, and no lease beyond that deadline. A reader would then read v1 only for keys in v2's filters. But a provider that reaches no v2 majority or no bridge could then write nothing, which turns bug 14's findable record into none, and old readers lose it too. Providers beyond a split would keep the old order. It is not built. [An earlier start of v1](fan-out.md#latency) removes part of the latency that skipping it would.

## Cost

`TestHoldersConvertOnlyTheRecordsThatV2Lacks` has 605 records on 50 servers, of which v2 lacks 5. Holders send 100 entries, one for each replica.

At full size this is estimated, not measured. Each server scans 33,000 records in a pass. It sends 20 presence requests for each in a deciding pass, and 3 in a refresh, which is 3.2 a second. Nearly all are first contacts.
