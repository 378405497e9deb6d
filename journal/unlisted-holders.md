# Which misses the stated exception covers

## Problem

At `a2fcbd8`, seeds [3739](seed-3739.md), [6876](seed-6876.md) and [9084](rejoin.md) reported a record missing. A model that wrote none of their diagnoses judged them again, against the initial design: a record never reported `STORED`, whose holders are all cut off, can be reported missing once they are presumed crashed.

| Seed | Unexpired `STORED` | Holders | Presumed crashed | Why the checker objected |
|---|---|---|---|---|
| 3739 | never had one | all 3 cut off from the coordinators for 23 s | by `declare-crashed` | The reader was on their side, and reached the members through a relay. |
| 6876 | expired 9 s before | all 6 cut off for 21 s | the hold had ended | The reader was on no side of an earlier partition, which misdated the loss. |
| 9084 | planted | all 3 down for 8 s, beyond promise 1 | the hold had ended | A holder list saw two disks 0.2 s after their restart. |

All three are the exception. In each, the checker asked whether a holder was reachable, and the design asks whether it is listed.

## Narrowing it in the product

None of these was built.

| Option | Why not |
|---|---|
| Hold the range until the holders return | Every crash of three would then need an operator. G is that trade-off. |
| A reader also asks unlisted servers that have just answered it | It would help 3739 only. A relay that carries the reader's calls also carries the holders' renewals, so they are listed seconds later anyway: 1.9 s after that lookup, under overload. A reader that has not met them gains nothing, so the exception could not be reworded. |
| A restarted holder pushes its records before it is listed | Its first renewal is already its first call. A process that started a moment ago looks like one that is off. |

## Changes to the checker

| Case | Before | Now |
|---|---|---|
| A confirmed renewal | never recorded, so cut-off holders excused its miss | **Stricter.** The runner polls each provider's `earliest_expiry`, four times per re-announce interval, and records it as `lease_confirmed`. |
| A reader that started during a partition | cut off from every side | **Stricter.** Only holders that have been without the coordinators for a lease are excused. This alone fixes 6876. |
| A reader on the holders' side | never excused | Excused under the same condition, and only while a server on no side runs. |
| A holder seen just after an outage of a lease or more | available at once | Rejoining for one lease. Without the sighting it always had a lease plus a repair interval. |
| `record_lost` from a reader that has never sent a request (seed 471) | a violation | Only failed lookups. Its links to all the addresses that it knew were cut. |

No change excuses `NOT_FOUND` for a confirmed record. `unlisted_test.go` has the nearest violation of each: no relay, a confirmed record or renewal, leases that still run, holders on the coordinators' side, a shorter outage and a later lookup. The three saved histories pass, and the history of 5247 still fails.

The two stricter rules found no violation in the first 2,678 seeds.
