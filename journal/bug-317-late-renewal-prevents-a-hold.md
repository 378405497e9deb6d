# Bug 317: one late renewal keeps three simultaneous crashes from causing a hold

State: fixed

**Found by** seed 4304794 at `cea3c149`, as `missing_in_split`.

**How it shows.** A record that was never `STORED` was planted on 3 of 18 servers, and all three crashed 10 ms later. Coordinators removed them without suspects, and two lookups were `NOT_FOUND` until the servers returned. A `STORED` record has too many holders for this.

| Time, s | Event |
|---|---|
| 32.11 | The leader gets the last renewal of one future holder, which keeps running. |
| 33.25 | That server is late, so the leader requests spreads. |
| 33.31 | The other two future holders have confirmed theirs. |
| 33.41 | The record reaches all three. |
| 33.42 | They crash. |
| 35.33 to 36.12 | They expire, and none is a suspect. |

**Cause.** `isLaterLoss` takes a confirmed spread as proof that two losses are not both among a record's last 3 holders. That assumes that the late server was lost before the spread, but it may still hold its lease and take writes. To the coordinators this is the remainder of [bug 3](bug-3-staggered-splits.md), although the holders were lost together. The rule is not new: `split.go`, `spread.go` and `expiry.go` are those of `f01beafe`. Why the renewal was missed is not traced; the seed loses 1% of its packets.

**Options.** Only the last was built; the others' figures are computed. A false hold needs 3 crashes within the time from a crash to the confirmations, 2.8 s on average, so the held share rises with its square.

| Option | Verdict |
|---|---|
| Count only spreads that began after the lease had ended | 9.5 s, and 11 times the holds. A server also takes writes after its lease, until its neighbors drop it. |
| A late server takes no writes | It brings back [bug 148](bug-148-writes-refused-in-an-outage.md), and stalls writes whenever renewals are slow. |
| The leader pings the late server | It misses the usual cause, a bad link to the leader. |
| The neighbors ping it during their spreads | No delay, but a write can pass a spread that began while the server was running. |
| **The neighbors ping it before their spreads** | 3.3 s. |

**Fix.** Each neighbor first pings the late member for a sixth of `renew_interval`. One answer, to any of them, voids all confirmations for that member, as its renewal would. So a spread counts only if no neighbor could reach the member before it began, and the member was then lost first, as in bug 3. A neighbor that reaches every late member pushes nothing, which saves the needless spreads of an overload. A downgraded server is not pinged for v2, where it takes no writes.

**Cost.** The short `TestChurnIsNoSplit`, one hour of 60,000 servers, held 0.007% of the keys instead of none at 30% crashes an hour, and 0.044% instead of 0.040% at 60%. The key filters answered for all of them.

**Test.** `TestHoldersThatAreCutOffTogetherAfterALateRenewalAreHeld` gave `NOT_FOUND` in both its cases before. In the second, the other two holders cannot reach the late one either, so it needs the answers of other neighbors; a case of `test/mutation` removes those.
