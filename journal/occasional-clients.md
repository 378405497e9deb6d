# Overload from many occasional clients

## The problem

A client with one lookup in several seconds has no history for a limiter, and a budget for each peer bounds nothing when the peers are thousands. `simulated-overload-clients.json` fell to no answers. In the main job on saturated machines, each second had 35,000 walk queries, 12,000 relayed attempts and 250,000 retransmissions for 290,000 calls.

A refusal does not help by itself. At a first contact it costs both ends the same key agreement and packets as an answer from memory. So at 5 times the capacity, 5 requests for each refused lookup already take all of it, and they took 8.

## Steps

Simulated, one run each, in answers a second. The steps build on each other. "Narrow" has 40 servers and 1,000 clients, and a capacity of about 60/s. "Wide" has 100 servers, 1,200 clients and wide-area delays, and about 70/s. Both capacities are estimated from the CPU time of calm lookups.

| Step | Narrow at 200/s | Narrow at 630/s | Wide at 160/s |
|---|---|---|---|
| before | 26 to 33 | 0 | 17 to 19 |
| Servers mark a lasting overload, and three marks end a lookup | 47 to 56 | 1 | 25 to 34 |
| After one sign of overload: late retransmissions, no relays, no evictions or probes. Calls that meet silence back off together. | 55 to 58 | 37; 6 and 27 with later commits | 53 to 59 |
| In a confirmed overload, a timeout ends the lookup, and hedges wait | 56 to 59 | 31 to 43 | not run |

The scenario itself has 5,000 clients, which share their machines with the servers, and a capacity of about 330/s. In the middle 10 s of each overload:

| | At 1,650/s | At 5,150/s | Definite from 5 s after the second |
|---|---|---|---|
| the steps above | 15 | 0 | 51% |
| Refused queries back off like unanswered ones, and a gap of dropped requests ends no lasting overload | 110 | 58 | 95% |

**The scenario still missed its target** ([later steps](slowest-lookups.md#recovery-from-an-overload) meet it in some runs), and the goodput is a third of the capacity or less. Until the last step, each refusal ended a client's silence and so bought it about 7 more queries.

## What stands in the way

- **The first seconds.** Each admitted first read commits 20 more, which a server cannot see yet. At 8 times the capacity, the servers admitted 2.4 s of work within 2 s, on top of all other first reads. The queues then exceeded a second, and took 8 s to drain beside the refusals.
- **One query in 3 s from each client** is still a quarter of those machines. A longer backoff would delay the recovery by as much.
- **Clients and servers share cores** in the lab, so a server sees about half of the delay, and cannot slow a client's own work.

## Rejected

| Option | Why |
|---|---|
| The mark as a reserved threshold | It saved a byte, but 255 also means that a brief stall refuses everything. |
| One or two marks end a lookup | Then as many faulty servers near a reader can deny it. With six, an uninformed client pays a quarter of an answered lookup. |
| A client holds its lookups instead of refusing them | By reasoning: one held lookup of each client is 15 s of work when the overload ends. |
| First reads are retransmitted after 1.5 s instead of 400 ms | 9% fewer retransmissions in the worst 10 s, and the same answers in all. |

## Slow servers

When only some servers are slow, a caller's other replies are prompt, and it takes the silence for a broken link.

| Work | Before | Now | In its test |
|---|---|---|---|
| A `Ping` for each overdue write | always | stops after 6 that were answered directly, and then one in 6 s | 200 pings for 200 writes; at most 12 |
| A relay's copies to a target that it does not reach | always | none for up to a request timeout after a timeout | 200 of 200; at most a third |
| Relays that one call tries | 4 | 2 that do not reach the target, unless the peer knows of a broken link | 4; 2 |
| The walk after a failed round of a write, a refresh or a handoff | to all 20 closest servers, for each round | shared by the region, until 3 servers name the same epoch | at most 10 queries for 20 rounds |

`cut-links.json` still answers all of 10,768 simulated lookups.

## A round trip of zero

At full size, over half of all table fills were retransmitted on idle cores, which no simulation showed. A fill is padded to two packets. When the second overtook the first, the server's response looked like an address validation, and the router subtracted that round trip from its sample. The result, about 0, became the server's hint to other peers. They then retransmitted at once, took calm replies for late ones, and forgot valid prekeys.

| 200 servers and 150 clients on real sockets, one run each, side by side | Before | After |
|---|---|---|
| retransmitted reads, of 6,200 | 48 | 2 |
| retransmitted view requests, of 310 | 32 | 4 |
| not found, p50/p99 ms, 302 lookups | 288/618 | 272/454 |

## The start of a client

Referrals enter the table of every keyspace that their server speaks. So from two thirds of the servers on, a client asks for one segment of v2 instead of all eight. With 500 simulated starts among 400 servers at 75%, that cut the walk queries of a start from 31 to 21, and their replies from 69 to 48 kB. Lookups 50 s later had the same latency: 38/144 ms to the first provider, and 299/556 ms for absence.
