# Bug 382: a series of broken links cost leases

State: fixed

**Found by** a model that cut links between real processes, one fault after another.

**How it showed.** The followers were cut off from all servers, just after other links had been repaired. One of them became the leader, and leases lapsed.

**Cause.** The same series in the simulator failed with 24 of 24 seeds, and its traces showed four causes.

1. The leader still reached its followers through servers, since the rechecks of a link back off to minutes. When those relays failed, finding the direct link took longer than an election.
2. A server that was redirected to the new leader tried other servers as relays first, although the coordinator that had just answered reached both.
3. Coordinators are meant to take turns with servers as relays. Routes and failures from earlier faults outweighed that, so none got its turn.
4. After two coordinators had said that they knew no leader, a renewal went back to the one that had timed out, and waited for another timeout. This one needs no earlier fault, only a leader that receives nothing.

**Fix.** A used route to a coordinator is rechecked at every renewal, and between coordinators 8 times as often. The coordinator that has answered last is the first relay to another. A turn outweighs all earlier failures. A coordinator that knew no leader is asked again before one that has timed out.

| Changes | Seeds that lose a lease |
|---|---|
| None | 24 of 24 |
| 1 and 2 | 24 of 24: no longer in this fault, but in a later one that cuts off the leader |
| 1 to 3 | 4 of 40, all by cause 4 |
| 1 to 3, and only the next call avoids the silent coordinator | 6 of 40 |
| 1 to 4 | 0 of 40 |

**Tests.** `TestSeriesOfBrokenLinksCostsNoLease` runs 11 faults with production timers, and fails with each of its three seeds without the fix.

**Cost.** One more ping for each renewal over a broken link. During an election, a renewal can ask one of the live coordinators twice.
