# Bug 317: one late renewal keeps three simultaneous crashes from causing a hold

State: open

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

**Not tried.** A confirmation could count only if its spread began after the late server's lease had ended. Any three crashes of a region within about a lease would then cause a hold, which the key filter has made cheaper. A late server that stops its writes would bring back [bug 148](bug-148-writes-refused-in-an-outage.md).

**Test.** None yet, and any change of the product moves the seed.
