# A model of the key filter

This entry has the filter's rules, and the model in `lab/filtermodel` that checks them. Two others say where the product's [reads](key-filter.md) and [writes](intents.md) differ. The model has since followed the latter: K is 2.5 H, and a claim that outlives its deadline is kept and copied. The counts below predate that.

## The problem

Any 3 lost replicas might hold a record that nobody else knows of, so their range proves no absence for a horizon, 49 h. After the loss of a quarter of 60 servers, no lookup of absent content was definite. The filter is a second proof of absence that needs no hold: a key that no replica has ever been told of has no record.

Two simpler designs, which drop an entry after a comparison with the other replicas, were unsafe in an earlier model. That model had one keyspace, one clock, no quota and no existing store. It also did not ask whether the deadlines, which make the filter safe, can end a confirmed record.

## The rules

With 20 replicas, P = 11, Q = 10 and R = 18. K is two horizons, and ε the clock tolerance. Each keyspace has its own filter, deadlines and coverage.

| Rule | |
|---|---|
| Intent | P replicas of one view sync an entry for the key, until a time at most K ahead. That time is then the key's **deadline**. At least 20 − R + 1 of them are settled. |
| Claim | A server stores, serves and copies a claim only until its deadline. A merge keeps the later deadline. |
| Acknowledgement | A server acknowledges a lease only if the claim's deadline reaches its expiry. |
| Refresh | A holder extends a deadline only by a new intent, in that keyspace. |
| Conversion | A holder's conversion is a first announce in v2: an intent, and then the claim. |
| Entry | It lasts 2ε beyond its deadline. A full filter makes every key a hit until that time, and copies inherit that. |
| Coverage | An epoch is covered by a copy from Q fenced sources. A record quota refuses no entry. An unclean start gives up the saved epoch. |
| Gap | It ends K + 4ε after Q of its replicas were fenced. |
| Read | R leased replicas of one view, with no gap and no hit, prove absence. Q sources that cover a gap close it. R never falls below 10. |
| Existing claims | Their deadline is K after the coordinators' upgrade. Filters prove nothing until 2ε after that. |
| Withdrawal | A server stores it even without the claim, and copies carry it. No announce reuses its serial, and a restored catalog adopts it before it renews. |

## Method

A schedule has 240 ticks, with K = 40 and ε = 2. It draws its own rates, and a subset of 15 faults: crashes, restarts, undetected restores, wipes, stops without a handoff, joins, upgrades and downgrades, three kinds of split, coordinator outages, clock steps and quotas. Writes and copies span ticks, stop at the smallest quorum, and can be delayed by up to K. Three in ten schedules start from stores of the earlier release.

After each tick the model checks the three properties of its package comment. The reader reaches both sides of a split, accepts any view, and loses exactly the replies with a hit.

```sh
go test -v ./lab/filtermodel -schedules 1000
```

## Results

The design had no violation in 1,000 schedules of each configuration. The other columns count checks, one for each record and tick.

| Replicas, R | Served records | … that only the filter protected | Confirmed expiries | Withdrawn, and still served somewhere |
|---|---|---|---|---|
| 7, 4 | 1,523,746 | 5,694 | 2,217,754 | 4,389 |
| 20, 18 | 1,447,915 | 5,906 | 2,143,757 | 4,644 |
| 20, 12 | 1,445,529 | 6,294 | 2,128,913 | 4,429 |

Each mutation breaks one rule, with 7 replicas:

| Mutation | Violation | Schedules |
|---|---|---|
| a server acknowledges a lease beyond the deadline | early end | 656 of 1,000 |
| an announce reuses a withdrawn serial | early end | 340 of 1,000 |
| a copy overwrites a later deadline | early end | 64 of 1,000 |
| a copy takes the deadline of its first source | early end | 6 of 1,000 |
| a claim needs no intent | false absence | 758 of 1,000 |
| an entry ends at its deadline | false absence | 273 of 1,000 |
| existing stores prove absence at once | false absence | 266 of 1,000 |
| a full filter acknowledges and drops an entry | false absence | 262 of 1,000 |
| a holder extends a deadline alone | false absence | 232 of 1,000 |
| a conversion keeps the deadline of v1 | false absence | 210 of 1,000 |
| an answer needs no membership lease | false absence | 61 of 1,000 |
| a refresh extends the deadline in both keyspaces | false absence | 60 of 1,000 |
| an existing claim lasts K from its server's upgrade | false absence | 47 of 1,000 |
| R shrinks with the replica set | false absence | 41 of 1,000 |
| a gap ends K after its epoch, fenced or not | false absence | 24 of 1,000 |
| a restart keeps the coverage of the saved epoch | false absence | 20 of 1,000 |
| an intent needs one acknowledgement fewer | false absence | 10 of 1,000 |
| a copy needs one source fewer | false absence | 9 of 1,000 |
| a copy omits that its source's filter is full | false absence | 4 of 1,000 |
| an intent needs no settled server | false absence | 3 of 1,000 |
| a copy does not fence its sources | false absence | 1 of 1,000 |
| a gap ends exactly K after its fence | false absence | 1 of 1,664 |
| a record quota also refuses copied entries | false absence | 1 of 1,207 |
| a server without the claim discards a withdrawal | revived record | 209 of 1,000 |
| a restored catalog renews withdrawn serials | revived record | 90 of 1,000 |
| a copy omits withdrawals | revived record | 24 of 1,000 |

## What the model changed

- **An existing claim cannot get K from its own server's upgrade,** as the design had it. A server that is upgraded late, or restored from a backup of the earlier release, then serves a record after filters have begun to prove absence. One deadline for the network removes the need to know that no earlier server is left.
- **A gap needs a margin for clocks,** which the design lacked. Four clocks are involved: the writer's, the holder's, that of whoever notes the fence, and that of the server with the gap. The model shows that no margin fails and that 4ε passes; it did not try values between.
- **A copy must inherit a full filter's mark.** Otherwise a successor with space covers the epoch without the entry.
- **A withdrawal that lasts K does not stop a restored catalog.** Its lease revives the claim on a holder that missed the withdrawal, and that holder's refreshes then outlast any retention.
- **Settled acknowledgements are needed.** The earlier model never failed without that rule.

## The product's coverage rules

The product departed from the table above in four rules. The model now has them instead, and its first design is in `f01beaf`.

| Rule | Mutation | First failing schedule |
|---|---|---|
| A restart starts no epoch. The server copies within its view after 2 L, and an intent counts the acknowledgements of one L. | it copies at once | 463 |
| | an intent counts acknowledgements of any age | 751 |
| A pull of every replica of a view, with its disk of that time, and of every present one, covers it. | it may omit one | 1,059 |
| | it counts a replaced disk | 7 |
| A gap ends H + K + 4ε + 2 L after its view. A majority that is cut off for H suspends that. | no suspension | 172 |
| | it ends after K | 122 |
| Record coverage does not wait for deadlines, and a copy may keep a stale one. | a read that omits a dormant claim is authoritative | 198 |

These rules had no violation in 10,000 schedules with 7 replicas, nor in 60 of each larger configuration. Two properties are weaker, as the product's promises are. An intent whose acknowledging servers were all rolled back may be lost by a pull of every replica ([bug 13](bug-13-restored-disks.md)). A server that has copied a record may hold it dormant, which makes a lookup `UNAVAILABLE`.

With the first 15 faults and two more, four of the new mutations and the missing fence passed 3,000 schedules. Soon after the start every key has an entry on every replica, so few faults meet a first announce. Four sequences of faults now begin with one. A handoff that deletes its entries still fails in no schedule, so the model does not show that the product's rule is needed.

## A copier stands for lost replicas

A server that covers an epoch without having been its replica has copied every entry of it, so one such source suffices. The product also asks for Q pulled disks of that view, against a false report; the model omits that, and is the weaker of the two.

| Mutation | First failing schedule |
|---|---|
| a replica of the epoch counts as such a source | 16 |
| Q pulled disks and every present replica suffice without one | 1,594 |

The second is the rule that [would close most gaps](recovery-targets.md#gaps-after-a-power-loss). It passed 3,000 schedules until a fault also cut off the holder after the restores.

## Wrong guesses

Random faults alone did not show that copies must inherit the mark of a full filter: no failure in 3,000 schedules. It took a fault that fills all filters and then adds servers. Adding that fault shifted the schedules, and the missing fence stopped failing in 3,000. Servers learn a new view within 3 ticks, so a stale intent has little time; a wave of joins directly before a coordinator outage gives it more. Both show that a clean run says little about interleavings that no fault aims at.

## Limits

- One replica set a keyspace, one provider, and exact keys, so no collisions of fingerprints.
- Today's proof of absence, with its holds, is not modelled. Neither is the rule that combines the two keyspaces' answers.
- No lowered lifetime, waiver or dishonest peer.
- Coordinators always remove a silent server, and know which view it has.
- The search is random, so a rare defect can remain.

The product was later [checked on real processes](key-filter-check.md).
