# Relays

## Problem

`NOT_FOUND` needs 18 of 20 replicas. With 5% of all pairs of peers unable to reach each other, 8% of absent lookups failed at first and 40% later, and `smoke.json` never became ready. With the relaying of calls switched off in today's code and 5% cut from the start, none of 300 peers was ready after 2 minutes.

## Where the mechanism lives

| Option | Judgement |
|---|---|
| Forward packets in the transport | Not built. It needs a second header inside 1,200 B, tunnels for QUIC, and knowledge of views on the socket's goroutine. The simulator would need a copy of the policy. |
| Relay messages, with new end-to-end cryptography in the state machines | Not built. It repeats sessions, proofs and replay protection, and slows the simulator. |
| Relay messages in a wrapper of `host.Host`; the host seals them in its existing session | Chosen. Each hop is an ordinary call, so QUIC, lanes and rate limits apply unchanged. The price is that a relay holds a whole message, within 6 MiB. |

The relay must know that the target is listed, and the target that the relay is, since it attests an address. At 60,000 servers only the members of one view know each other, so those are the candidates. A walk's hop to an unknown server is therefore never relayed, which Kademlia does not need.

A sealed token is not bound to the attested address. If it were, a lying relay could get its accomplice a token for a victim's address, and lift the amplification limit for datagrams.

Only a `Query` is itself sent on a new path. For a write, silence mostly means a slow disk or a dead server, so a `Ping` goes first. The `Ping` is an ordinary call of the wrapper, so there is one search, not two.

## Latency

Simulated, 1,500 servers in six regions, 30% churn an hour, one run each. Calm, not found has a p99 of 440 to 460 ms. The targets were 2 and 3 times that.

| Change, added to those above | 5% cut | 15% cut |
|---|---|---|
| First version: an unmeasured target is overdue after the global hedge delay (seed 1) | 891 ms | not ready, see Limits |
| Use the hinted round trip of an unmeasured target; the caller does not poll during the second hop | 648 ms | 1,597 ms |
| A relay refuses at once if it has a route to the target itself | | 1,347 ms |
| (A budget 10 times as large; dropped) | | 1,282 ms |
| A relayed reply is no round-trip sample | 597 ms | 844 ms |
| (Two relays at once from the second attempt; dropped) | | 849 ms, with 7% more attempts |

I guessed that the budget or attempts in series set the p99. Neither did. Relayed replies, which include the wait for the silence, had inflated the mean, the deviation and the hints that time every other call.

A small network hides all this, because routes are reused: on 200 servers the first version had 399 and 678 ms against 396.

## Cost

| Condition | Result |
|---|---|
| Calm, 200 servers, 20 minutes, relaying on and off | 1,801,505 and 1,792,017 packets; p99 394 and 397 ms |
| Overload of 200 servers on 10 cores before shedding existed, budget only | 127,503 attempts, almost all overtaken by the direct reply |
| The same, and 8 overtaken attempts in a row leave one per timeout (30f0ea6) | 6,556 attempts. Definite lookups: 18.6%, against 18.5% before and 20.5% without relaying |
| With admission, shedding and no relaying while congested; with and without that rule | 2,100 and 2,706 attempts. Definite lookups: 75.8% and 75.7%, and 76.2% without relaying |
| All coordinators down for 100 s, 20 servers; and with the rule for unanswered attempts below | 2,533 attempts; 1,025 |
| A lookup that fails on 10 dead replicas, relaying on and off | 132 and 125 packets. A calm one is 40 packets, and saves 14 of probes. |
| One lookup with 10 dead replicas, budget only | 30 attempts, paid from savings |
| The same, and 8 unanswered attempts in a row leave one repeat per timeout | 14 attempts |

The rule for overtaken attempts is gone again. A new client that misjudged 15 round trips tripped it, and its next lookup, with 5 cut replicas, failed.

The rule for unanswered attempts took three wrong forms. It first limited the relays of one call, then of targets that had timed out, and then lasted longer. The repeats came from concurrent calls to the same dead server, so it has to be per target.

## Faults that tests found

- A catch-up whose source had moved to the sibling region never finished, because no cached view listed the source. The closest contacts of the source now relay.
- A relayed reply that arrived after the direct recheck restored the route, so a repaired link was never used again.
- Answered calls raised the budget's cap and also its balance, so they earned twice.
- Each search began with the same 4 nearest relays. If those had crashed, a renewal failed until the routing table noticed.
- The relay's jitter drew from the peer's random source, which shifted seeded tests. It has its own now.

## Long runs

100 servers and 40 clients for 24 simulated hours with 30% churn an hour, cut from the start: with 0, 5% and 15% cut, all of about 86,800 lookups were definite and all 10,000 announces `STORED`. Not found had a p99 of 396, 396 and 405 ms. Traffic in the first and last 4 hours was 69 and 74 kB/s calm, and 95 and 103 kB/s with 15% cut.

Repeated at 61bd2db, with admission and shedding: none of 86,464 lookups failed with 5% cut, and 2 of 86,692 with 15%. No lease was lost. Both failures had 2 new replicas whose earlier replicas were unread. My unverified guess is that those were in another region, where a client knows no relay.

On loopback sockets, 80 servers for 3 minutes at 61bd2db: no failure, and a p99 of 429, 430 and 437 ms.

## Limits

A new peer that reaches no coordinator knows no relay, unless the network file has `bootstrap` servers. With 15% cut and 5 coordinators that is 1 peer in 13,000, and it happened to one of 2,000 with seed 1. `cut-links-wide.json` uses seed 2 for that reason.

## Relays (from docs/transport.md at `be4638e`)

A broken link is not a broken server. `internal/relay` wraps `host.Host`, so every kind of call, on the event loop and in the simulator, can take one hop through a third peer.

    caller ── Relay(target, sealed) ──▶ relay ── Relayed(caller's address, sealed) ──▶ target

Both hops are ordinary calls, so a large payload uses QUIC on each. The relay validates the caller's address first, forwards only to a listed server or a coordinator, and never retries. The target accepts only a listed relay, and admits the request like a direct one from that address.

| Question | Rule |
|---|---|
| When | A `Query` is relayed once its reply is overdue: after 5/4 of the round trip and a margin, which grows under overload. Any other request waits up to 0.5 s more, and then for a `Ping` to find a path, so a slow or dead server is not sent it again. A walk's query to a server in no known view is not relayed. |
| Through whom | Up to 4 members of the target's view in turn, nearest first, avoiding the IP addresses of broken links. To a coordinator: near contacts, `bootstrap` servers or another coordinator. |
| For how long | The relay that was answered carries the next calls, until it fails. They also ping the target directly, at once and then after 3 s, doubling to 5 min. A direct reply ends the route. |
| How often | Attempts through new relays add at most half to the answered calls, or a sixth if they fail, plus one per `request_timeout`. After 8 unanswered attempts in a row, servers that were tried before share one attempt per `request_timeout`. While most servers answer late, only calls to coordinators try new relays. A target that no relay reaches is left alone for 0.75 to 6 s. Calls to coordinators have their own budget. |

A coordinator whose dial-back gets no reply asks 3 random members to dial directly. A relayed request never proves that a server can be dialled. A new server that reaches no coordinator needs a `bootstrap` server to join.

A **sealed** request or reply is one packet of any size in the caller's own session with the target. It has a long header whose first byte has the top bit set. A request's body is a poll without a fragment, and then the payload as `bytes`. A reply's body is `flags(needs token)` and the payload. Its token is that of the address `[::]:0`. A request that is not replayable runs only with that token, and each sequence number runs once.

## Timeouts that stopped the relaying

With 15% cut and 1% loss, 150 simulated servers took up to 90 s to become ready, against 27 s calm. One server retried three sources every 13 s and never tried a relay. Their three timeouts, with no other traffic, made it "congested", which forbids new relays, which caused the next three timeouts.

| Change | Result |
|---|---|
| Before; ready after, seeds 1 to 8 | 90, 32, 30, 50, 52, 42, 30, 66 s |
| Only late replies stop the relaying | 32, 32, 30, 31, 34, 31, 30, 35 s. A lookup that fails on dead replicas grew from 69 to 75 requests. |
| Chosen (`12d39a4`): that, except for queries, which have enough other samples | 69 requests again. Another reader's case was at 90, with 87 before and a limit of 88, so queries now repeat an attempt at dead servers every 4 timeouts instead of every one. |
| The caller retransmits a relayed request after the expected time of the second hop, not of both | Grants with under 4.5 s of the lease left, after the first 20 s of four runs of 3 minutes: 10 servers' before, 4 after. Not measured apart from the first change. |

## Cuts between machines

When pairs of machines are cut, a reader's nearest relay often shares its broken links. It refused every replica of a lookup in turn, and that used up the budget. 400 servers, 15% cut, four seeds, 24,200 lookups: 9 failed before, 2 when a relay that refused is avoided for other targets, and 6 when a silent one is too (`f7329c9`). The last two differ by noise at most; a dead relay needs the second form. Cuts in one direction, between peers and between machines, failed none of 8,900 lookups each.

Two weaknesses remain.

- A quiet reader can count as congested from the start of a lookup, and its timeouts then keep it so. It tries no relay for 10 s. That was the one failure traced after the change above.
- During a cold start with 15% cut, about 1 server in 400 renews up to 1 s after its own lease has ended. It reaches several coordinators through no path yet, and spends a timeout on each.

## One unreachable replica on a busy network

With 5% of links cut, `scale-overload.json` on 100 machines had 182 failed lookups outside faults at `f289fe4`, against 6 without. Most began after the power loss, when open gaps left no spare, and had one live replica that the reader did not reach in two calls of 3 s. Reading the code gave three causes, each with a test that failed before its fix. Their separate shares of the 182 were not measured.

- **Congestion never ended.** A lookup's slowest replies come last, so a client on a busy network is congested when only the unreachable replica is left, and no further reply changes that. No relay was tried, and no view was polled. An admitted read now tries relays after a third of its timeout, which is longer than the queues of an overload.
- **Pings took the turn of queries.** After 8 unanswered attempts, a query's second attempt at a server waited until the peer had made none for 12 s. A provider that writes to a dead server makes one every 3 s. Queries now count only their own attempts. Giving pings a count of their own too doubled the attempts beside dead replicas, which `TestDeadReplicasAreTriedThroughOneRelayEach` caught.
- **A dead relay stayed remembered,** because the call ended before the relay's own timeout. A prompt call that times out now drops it.

Those three were a minor share: the next run still had 140 failures. It logged the relay's state with each timeout, which should have come first. In 23 of 25 sampled failures the count of unanswered queries was 8 or more, and in few was the peer congested. A client's cached views still listed the servers that the power loss had removed, and two of them took all 8 attempts. A server that was already known to be unreachable then counted as a repeat, and got none.

- A relay that refuses because it does not list the target has sent nothing on. That attempt no longer counts as unanswered, and costs what a success does.
- A query may try one relay for each target in 12 s, whatever the count.

The other 2 of 25 were sources in another region. No view of the reader lists those, so they get no relay. That is not fixed.
