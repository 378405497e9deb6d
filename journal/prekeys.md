# Reads in the first packet

## The problem

The handshake that fixed [bug 22](bug-22-stolen-server-key.md) made each hop to a new server two round trips. An occasional client rarely meets a server twice, so its latency doubled, and set-up took 28% of all cores in [`scale.json`](scale-collapse.md). The router also took the handshake for part of the round trip, so its timers fired early and a found lookup sent 7 requests instead of 3.

Data in NK's first message would reopen bug 22: the identity key would open recorded reads. So reads go to a key that exists only in memory. [The manual](../docs/prekeys.md) has the design.

Times below are from a shared AMD EPYC guest whose other cores were busy, so only their ratios mean much.

## How a reader trusts a prekey

A false prekey would let one server and an observer forge a whole quorum, so a hint is not enough. For a lookup that fetches a view of 32 members and asks 20 of them, with medians of three runs on one core:

| Option | Bytes beside the view | Reader's checks, µs | Covers a walk's contacts | Verdict |
|---|---|---|---|---|
| A list that coordinators sign | 1,224 | 142, for 3 signatures | no | Not built. Every restart and rotation needs a new certificate, prekeys would ride on sharded renewals, and an outage of 2 h would return the whole network to handshakes. |
| An implicit certificate, as in ECQV | 1,184 | 880 | yes, 37 B each | Built first (`49b0764d`), and **unsafe**. |
| **A signature on each prekey** | 3,032, for 30 members | 1,280 singly, 663 as one batch | yes, 101 B each | Chosen. |

The 20 key agreements take 700 µs in each case. So the coordinators' list would save the reader about 1.1 ms a lookup, and is the option to revisit if clients' CPU time matters more than the dependency. A batch is not built: it needs all 20 before the first is sent, and the transport gets calls singly.

The implicit certificate was a point R, for the public key R + h·A and the private key r + h·a. Nobody but the owner can know that private key, so a forgery looked harmless. A model that reviewed the packet showed the flaw: a faulty referrer chooses r, hands out R for an honest server, and records the request. The lookup succeeds through the fallback. Whoever steals a later opens that request, which is bug 22. Forward secrecy needs proof that the owner has drawn the key, and that is a signature. `TestNothingIsEncryptedToAPlantedPrekey` checks it.

With 101 B, idle upkeep rose to 65 B/s a server. Servers probe few of the contacts that they ask for, so those come without prekeys, which gives 30 B/s. An exact walk got the same 20 prekeys from 20 servers, which filled a slow link: 226 kB instead of 87 in `TestReaderGetsPagesThatOutlastARequestTimeout`. It now asks only its closest candidate for them.

## The session

| Question | Choice | Rejected |
|---|---|---|
| One-shot packets or a session | A session of 15 s under Noise N, with the same bodies as any other. Fragments, tokens, the amplification limit and downloads needed no new code, and a lookup's second query to a server needs no key agreement. | A stateless reply: a lost one could only be answered by running the read again, which is the replay. |
| Replay | A Bloom filter for each prekey, since a false positive only costs a handshake. | An exact set, at three times the memory, which stops at its limit exactly in a flash crowd. A time window: clocks differ by more than an attack takes. |
| Unknown prekey | The server answers as NK1, so the request doubles as an initiation. | A refusal, which makes three round trips. NK, whose first message needs a second agreement in every request. NX, which the library has by name, but whose acceptance is 48 B longer than the shortest request. |
| Frequent callers | A real handshake in the background, once prekey sessions have cost about as much. | Keeping the prekey session: it has no secret reset token, cannot authenticate, and would add 56 B to each request. |

NK1 could replace NK altogether. Then a corrupt initiation would cost the server three operations instead of one, so the handshake is unchanged.

An attacker on the path can still hold back a lookup's 20 packets and deliver each once, later, which gives it 20 reply sizes. That is true of any session. A send time in the request would cut the window from 2 h to the clock tolerance of 5 minutes, which is still enough for the attack, so it is not built.

## CPU time

`go test ./internal/transport -run '^$' -bench LookupContacts -cpu 1`, both ends of one call with a reply of 150 B, in three runs:

| | µs | Bytes on the wire |
|---|---|---|
| established session | 16, 19, 19 | 256 |
| prekey | 155, 169, 282 | 311 |
| handshake | 233, 247, 280 | 433 |
| handshake and proof | 311, 323, 433 | 529 |

In a session, 60% is system calls. With a prekey, about three quarters are the two agreements and the signature check, and a tenth is the library's HMACs, which allocate. So a first contact costs about two thirds of a handshake, which was not enough for `scale.json`: with the implicit certificate, it still answered only 32 to 36% of its lookups at full size.

- Noise expands three AES keys and uses one. Expanding lazily saves 5 of 24 kB of garbage a contact, and as much in a handshake; the time was lost in the noise.
- Not built: one ephemeral key for a writer's handshakes, which would save about 5% of them. A proof by key agreement instead of a signature costs the same.

## Latency

Simulated `lookup.json`, p50/p99 in ms, for new readers, with one run of each commit. Other changes lie between the last two:

| | Client, first provider | Its requests | Client, absent | Gateway, absent | Packets; bytes of the whole run |
|---|---|---|---|---|---|
| handshakes | 63/241 | 5.6 | 524/879 | 294/756 | 2.68 million; 514 MB |
| implicit certificates (`49b0764d`) | 33/142 | 2.9 | 285/483 | 270/441 | 2.49 million; 638 MB |
| signatures (`57ceabae`) | 36/141 | 3.0 | 283/514 | 271/475 | 2.55 million; 594 MB |

The added bytes are the prekeys of contacts and the padding of first requests. Most of that run is its start.

On real sockets, `9970e67` and `b506b4e6`, which had implicit certificates, ran alternately on an idle 32-core AMD EPYC with seeds 1 to 3. The scenario was `lookup.json` without gateways, with 32 s of 70 lookups/s and 7 cold ones a second, on 24 processes. Every answer was right. Signed prekeys have no such run.

| New readers, p50/p99 in ms | `9970e67` | `b506b4e6` | Target |
|---|---|---|---|
| first provider | 65/220, 65/318, 64/217 | 38/144, 38/145, 38/144 | 40/150 |
| its requests | 6.5, 7.0, 6.4 | 3.2, 3.4, 3.5 | 3.5 |
| absent | 539/858, 539/991, 551/1,080 | 290/507, 290/518, 298/546 | 285/450, missed |
| cold client | 521/1,313, 521/1,373, 521/1,111 | 228/631, 221/855, 224/678 | p99 700, missed once |

Old readers got 39/147 with 3.6 to 4.0 requests, and 255 to 275 / 496 to 539 for absence.

With implicit certificates, of 27,000 simulated queries of warm clients, 0.5% had no prekey, and 0.2% needed a token because the reply was longer than expected. The slowest absent lookups take three round trips to other continents in series: a walk, the view and the reads.

## Cold clients

With prekeys, most of a first lookup was the two round trips to one random coordinator. In a variant of `lookup.json` with 240 and 250 cold lookups, for seeds 1 and 2:

| While a lookup waits | p50 | p99 |
|---|---|---|
| one coordinator | 437, 439 | 998, 1,157 |
| 5 at once, and the first reply's 8 seeds | 207, 208 | 871, 939 |
| **5 at once, and up to 24 seeds until one replies** | 207, 208 | 798, 667 |

The rest is clients with no coordinator and no seed on their continent. Seeds and coordinators have no prekeys. Sending these two requests to the identity key would save two round trips, but would make an exception to bug 22's rule.

## Wrong guesses

- Servers first asked for the prekey in every probe, to notice restarts. That took idle upkeep over its limit, to 42 B/s. They now ask when it is due, and a restarted server tells its regions.
- The first test of that passed without the code, because a client of 30 servers meets them all at its start.
- The race of coordinators first began with a waiting walk, and changed nothing: a cold lookup waits for the policy before it walks.
