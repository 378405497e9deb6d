# Admission of servers

**Problem.** Anyone could join with ids near a key, and deny its records ([bug 18](bug-18-open-membership.md)). `max_servers_per_subnet` raised the cost only to two subnets. [The manual](../docs/admission.md) describes the result.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Who tells parties apart | Positions from a committed random value; operators' certificates | Certificates. Random positions change every node id, and still give a party its share of all identities. Operators already sign commands. |
| Where the limit applies | A count per region; a count per replica set | Per replica set, checked within the region. A region splits only at 40 members, so with 5 per region, fewer than 8 owners could never grow a network past one region. A region can also be several times a replica set. With 100 other servers, one owner got at least 20 of 60 random ids admitted in `TestNoKeyHasMoreReplicasOfOneOwnerThanTheLimit`. |
| The default limit | | 5, as `fault_count`: one owner cannot block a write. Hiding a confirmed record takes 13. |
| In which keyspace | Each; v1 for both | v1 for both. A limit in a sparse v2 would refuse early upgraders, and lower the measured adoption as in [bug 285](bug-285-keyspaces-admit-different-servers.md). |
| Absent servers | Free their share at once; keep it | They keep it for a horizon. Otherwise either a suspect is refused on its return, or an owner rotates sets of 5 and brings all back. |
| Expiry | Yes; no | No. Certificates that were issued together would expire together, which is a mass loss. Revocations are replicated and kept instead. |
| Existing members | A grace period; a stored exemption; the roster's own history | The history: a server whose last listed address is routable was admitted before. It needs no new state, and the same test stops a move from a local address. |
| A false local address | Check the renewal's source; restrict the dial-back | The dial-back. A relay can misreport a source, and a private network may reach its coordinators through NAT. One certified accomplice could vouch for any number of local addresses, so routable members no longer dial those. |

The order of a revocation and a certificate is that of the operators' clocks, so that issuing needs no network. A fast clock is bounded by `clock_tolerance`, and a revocation always covers the recorded certificate. A certificate that is verified while its revocation is in flight is recorded as revoked, or its join would count as an earlier admission.

A server sends its certificate, about 150 bytes, until a grant shows it as recorded. Every other renewal costs a few map lookups.

## What remains impossible

"I hold nothing" has no proof. Two owners that collude send the same messages as two that don't, and a host inside a private network is told apart by nothing but its address.
