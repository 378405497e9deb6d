# Rejoining after all known addresses change, and three other failed seeds

## Seed 9020 at `64d3a27`: `gate_not_met`

All 10 servers restart on new addresses. 20 s later the census counted 4 of 7 clients.

The suspects were a late request for seeds, heartbeats to a stale view, and relays. A trace refuted the first: a stuck client had seeds 1.7 s after the restart. But in 30 s it sent 143 queries to old addresses and none to a new one. All 94 probes of new addresses expired in the silence gate, which gives its 2 queries a second to the newest held query, and failing lookups always have a newer one.

| Option | Result |
|---|---|
| None | 3 of 7 clients have no answered heartbeat after 20 s |
| The gate's own probe prefers a seed (`019e529`) | All have one within 9 s |
| The same, after upkeep became paced (`ae18da1`) | Fails again. Timeouts slow upkeep to one query per timeout, a refresh does not end, and the directed test sees no request for seeds in a minute |
| A loop independent of the gate, the refresh and the upkeep queue (`rejoin.go`) | Chosen. The directed test rejoins in 4.6 s (busy) and 4.8 s (mostly idle) |

The scenario file with 6 seeds, third option against fourth: 3 violations against 0, 0 runs passed against 6, and 46–79% of all lookups answered correctly against 88–93%.

The loop starts after a request timeout without any reply. Per request timeout it probes one seed that no table has, and charges the retry budget. A prompt reply resets the upkeep pacer. The gains of the reset and of the backoff below were not measured separately.

A client's requests for seeds back off to a quarter of the time without a reply, and at most 2 request timeouts. The directed test counts 8 a minute, and 120 queries, the same as the gate alone allows. For 600,000 silent clients that is still 80,000 requests a second, which has not been load-tested. A longer cap lowers it and delays the rejoin by as much.

## Seed 5471 at `64d3a27`: `under_replicated`

The checker was wrong. The runner lists holders just before each fault, and in virtual time that list has the crash's timestamp. The checker intersected it with the servers running at that instant, so it dropped every crashed holder. Older records had an earlier list. Four records announced in the last 70 ms had none, so "no evidence of a loss" made the checker expect repair. None was confirmed again: one provider had left and the other had withdrawn its records.

A listed member of the replica set that stops at the list's instant now counts as a sighting. It does not count as a current holder. The same history gives 0 violations and 23 uncovered losses, against 4 and 19. Four boundary cases keep the nearest violations: a surviving holder, a returning disk, a later confirmation, and a holder that stopped before the list.

## Seeds 471 and 525 at `44b14c8`

- 525, `unsigned_expiry`: the provider, a server on a simulated machine, had a lease that the history lacked. That matches `9810f94`, which records a server's requests to itself. The scenario file passes at `64d3a27`.
- 471, `record_lost`: nothing was lost; the record kept 4 holders. Its only reader was a new client with no bootstrap server, under cut links, whose every call to the single coordinator timed out (136 in a replay at `64d3a27`). It knew no other address, so no protocol could help it. Cut links are not recorded as faults, so the checker blames the record. This can recur: the generator should give such networks a bootstrap server.

## Seed 9084 at `57aa397`, `stored_record_reported_missing`

A sweep of 200 seeds found it; it also fails without `rejoin.go`. All 3 holders of a planted record crash for 8 s, which exceeds promise 1, and the checker accepts the `NOT_FOUND` answers from 42.9 s. The holders restart at 43.34 s, and a list at 43.55 s sees two of them. From that sighting the checker treats them as available, without the time to rejoin that it otherwise allows, and reports a `NOT_FOUND` that began at 43.74 s. This was read from the history and the checker's code; the servers' state was not traced, and the rule was [changed later](unlisted-holders.md).
