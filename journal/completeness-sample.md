# The sample before v2's mark

## Problem

v2 was marked complete once it had been required for H. That proves that it has every *stored* record. A large old provider that could not reach v2 had only unconfirmed ones, which new readers found in v1 until the mark, and then reported missing. Gates count peers, so one provider with 13% of all records weighs nothing.

## Who samples

| Option | Verdict |
|---|---|
| Every server reports with its lease renewal | More bytes in the busiest message, 60,000 reports to keep, and a server that leaves takes its open misses along. |
| A coordinator reads v1 and looks in v2 | It would learn multihashes, and needs routing tables. |
| **The leader asks upgraded v1 holders for ranges** | One request type serves the sample and the later checks of a miss. Nothing runs unless v2 is on its way to complete. |

Positions are hashes, so the records after random positions are a uniform sample, and reading on gives "all" with no second mode. A server answers only for keys of which it can prove absence, so an empty newcomer cannot shrink the sample.

A full lookup per record would cost about 20 reads, and a popular key's pages need not list the provider. The holder asks one v2 replica for (position, provider), and up to F+1 only after a miss. No reply counts as a miss, which can only delay the mark.

The sample reads v1 only, so it never touches a hidden record. v2 servers see positions that a write would show them, and coordinators see v1 positions of misses.

## What a miss is

"300,000 without a miss" never passes if taken literally. Clients keep leaving with an unconfirmed record in v1 alone, and a departed provider's two copies can expire a re-announce interval apart. At one such record in 10,000, a sample is clean with probability e⁻³⁰.

| Rule | Fault |
|---|---|
| Skip records with a young lease, as "in flight" | A provider that retries signs new leases all the time, so the worst case is never sampled. |
| Skip only records whose renewal is overdue | Half of the abandoned records are not overdue yet, and each new sample finds new ones. |
| Let the sampler write its misses to v2 | It repairs the sample, not the catalog. |
| Keep one sample, and follow each miss until it appears, becomes overdue, or is renewed in v1 alone | Built first. A provider that always renews late, as an intermittent one does, counts as gone: v2 was marked complete without any of 8 such records. |
| **The same, but follow a miss until it expires** | A miss can delay the mark by the record lifetime instead of 9/8 of the interval. Records that are overdue when sampled are still skipped, or withdrawals would exceed the limit of misses. |

The last rule ends, since a fixed set of records settles in bounded time. A test adds an abandoned record every second, and the mark still comes. Over 4,096 misses fail a sample at once, so a provider with an eighth of all records is named after about 33,000.

Waived providers are skipped by the servers, not subtracted by the leader. Otherwise one with 99% of the records would leave a sample of 3,000 for the rest.

## Cost

| Network | Result |
|---|---|
| 60,000 modelled servers, 70% upgraded, 10% down, 2 billion records, 10 s per request | 300,032 records in 13.5 minutes, with 1,296 requests to 1,178 servers |
| 10 real servers on a loaded machine, 350,000 records, one range per two servers | 89 s: a range has one request in flight, and the longest ends last |
| The same with at least 64 ranges | 28 s, and 63 message bytes a record |

In a large network each record also costs its holder a walk for a view. That is not measured; by count, a deciding sample is 300,000 walks, or 8 s of production lookups. The samples before H have 10,000 records.

## Leader changes

The state was at first only the leader's memory, to keep positions out of the log. But every large sample has a miss that takes a day or two to settle, so one election a day blocked the mark for good: in the simulator, v2 was still incomplete after 8 terms of half a re-announce interval. The governor's state now has the counts and the misses of a deciding sample once it has been read, and a new leader checks those misses again. That is at most 4,096 misses, or 290 kB with each reading, and about 2 kB at one miss in 10,000. They are v1 positions of records whose multihashes v1's holders have anyway. Updating the list as misses settle would rewrite the state in every epoch, so it is frozen.
