# Records that only lost servers have

## The problem

A record on 3 servers that were cut off one by one is `NOT_FOUND` on the other side (bugs [3](bug-3-staggered-splits.md), [4](bug-4-unlisted-holders.md) and [211](bug-211-restored-leavers-take-writes.md)). The arguments that no fix exists predate intents: a majority of the replicas now has a filter entry for every record that any server serves. So the near side can tell that such a record might exist.

All three reproductions on real processes turned out to use a renewal, not a new record. The last server to be cut off took it alone, within `write_grace`, and repair copied it to the other two.

## Options

The shares are calculated, not simulated. Losses among 20 replicas are a Poisson process at 30% an hour, of which 70% are crashes as in the lab's scenarios. A rule that waits for 3 crashes within a window holds 17% of its keys for 20 minutes, 79% for an hour, and all for a horizon.

| Option | Closes | Cost |
|---|---|---|
| A key with any filter entry has no absence while 3 replicas are lost | 3, 4 and 211 | A renewal can reach a lost server at any time in a lifetime, so the window is a horizon. All expired or withdrawn content is `UNAVAILABLE` for 5 days, with no fault. |
| The same for an intent that no record has followed | new records | Nothing bounds the time between an intent and its record, so again all such keys. With a new bound of 20 minutes, about the unit of a deadline, 17%. Anyone can send and repeat an intent, and so make any absent key `UNAVAILABLE`. |
| No copies from unlisted servers to servers without a grant | the spread by repair | The reader's answer stays `NOT_FOUND`, and the record only has fewer copies. |
| No renewal on any minority | renewals of bug 3 | Tried earlier. 3 to 10 survivors of an outage renew nothing ([bug 148](bug-148-writes-refused-in-an-outage.md)), although a hold protects their readers. |
| **No renewal on fewer than 3 replicas of one view** | renewals of bug 3 | One or two survivors renew nothing while the coordinators are down too. |

The first two are new bugs under ordinary churn, and worse than the ones that they fix.

## Decision

A server without a recent grant renews only if its listing check reaches 2 other replicas of its newest view. Servers that are cut off one by one fail that: the last one's view lacks the others, and they learn of their removal from it. Three that are cut off together pass, and start a hold.

It costs no message, since the check already ran. A renewal on fewer than 3 servers was never stored by any definition. Where 18 of a key's replicas and the coordinators are down, a running provider's record can now lapse after 26 h instead of 27 h.

`TestRenewalOnServersThatAreCutOffOneByOneIsNotReportedMissing` was expected to fail, and passes. `TestTwoCutOffReplicasRenewNothingThatOthersDeny` fails without the rule.

## What is left

- A write that a server takes in the 1.1 renewal intervals after its last grant, and that repair then copies beyond the split.
- By reading, a renewal on 3 servers that are cut off within one lease, but far enough apart to confirm each other's spreads. They share a view, and are no suspects.
- Bug 211, whose servers are a majority.
