# Bug 22: a stolen server key opens recorded datagrams

State: fixed

**Found by** a model's review of the journal and the documents.

**How it showed.** A process with only a server's key reads the requests that a client once sent to it. Its holder can also pose to that server as any recorded peer.

**Cause.** The datagram handshake had no ephemeral key of the server, and a proof named no session. QUIC had neither 0-RTT nor session tickets, but a transfer's ticket was a bearer secret: whoever answered the client's QUIC handshake with the stolen key could upload another request in that client's name.

**Fix.** [Packet format 2](../docs/transport.md#sessions). A session starts with Noise NK from `flynn/noise`, the proof signs the handshake hash, and a ticket is bound to its TLS connection. A restarted server can no longer derive a session's key, so it sends an authenticated stateless reset. Relays carry the same handshake.

The change rolls through a live network. Two upgraded peers use format 2 whatever a third party does. Format 1 remains for earlier peers until `require_forward_secrecy` is set, as it is in a new network's file. Until then, sessions with earlier peers and the proofs of their time stay exposed. Nothing can keep the thief from acting as that server, since both hold the same secret.

**Tests.** `TestStolenServerKeyOpensNoRecordedRequest`, `TestStolenServerKeyCannotPoseAsACaller`, `TestTicketIsUselessOnAnotherConnection`, `handshake_test.go` and `legacy_test.go`. A network of 3 coordinators, 10 servers and 2 clients of `e1c6e05` was upgraded one process at a time: all 32 announces and 96 lookups succeeded, and after `network set require_forward_secrecy=true` the remaining earlier client reported both formats. Relayed calls to an earlier server were not run.

**Cost.** One more round trip on first contact, except for an authenticated call that is not replayable. Three alternating runs on 3 cores of a shared machine, over loopback:

| | Before | After |
|---|---|---|
| First contact, both ends (`BenchmarkSmallCall`), µs | 199 to 208 | 388 to 471 |
| Later call, µs | 56 to 63 | 56 to 63 |
| 10,000 authenticated first contacts (`BenchmarkFirstContactBurst`), s | 2.2 to 2.4 | 2.3 to 3.5 |

Anonymous reads have since left the handshake for [prekeys](prekeys.md).

The simulator modelled neither the round trip nor the added work. With the round trip patched in, one run of `lookup.json` still answered every lookup, and a new reader's `FOUND` went from 38 to 46 ms at the median, 88 to 141 ms at p90 and 234 to 342 ms at p99. `cut-links.json` stayed at 100%, and `simulated-overload-clients.json` answered 10.6% of its lookups instead of 12.2%.
