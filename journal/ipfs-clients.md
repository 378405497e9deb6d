# Serving IPFS software

## Peer routing

Delegated Routing V1 has a peers endpoint, and Wayfern has only provider records.

| Option | Verdict |
|---|---|
| Walk to the peer's node id | Finds only servers, and gives their UDP address, which libp2p cannot dial. |
| Cache the addresses of providers that the gateway has seen | The answer depends on the gateway, and repeats what the caller already had. |
| A new record type | New messages, storage and repair for one endpoint. |
| The peer's own provider record for its peer id | Chosen. It is signed, replicated, repaired and migrated like any record. |

Anyone can announce under another peer's id, so readers keep only the record whose provider is that peer, and answer 503 if 1,000 others fill the result. A peer publishes the record with its first provide call, so that one with no libp2p node pays nothing.

## Addresses

Kubo knows its addresses only at run time, and sends them with each provide call. They are saved in `addresses.state`. Otherwise a restarted peer would renew every record with its own UDP address, until Kubo's next call up to 22 hours later.

## Provide calls never expire

A call has an advisory lifetime, and Kubo sends no withdrawal. Withdrawing after that lifetime needs a deadline per CID, and a rule for CIDs that were also provided by hand. Without the rule it would drop records that a user asked to keep, which is worse than a stale record. It is not built, and `docs/ipfs.md` gives the command that withdraws what Kubo's garbage collection removes.

## Admin access

`wayfern provide --api URL CID` must work with no other flag, so local programs need no token by default. The first guard recognized a browser by `Origin` and `Sec-Fetch-Site`. That is enough for POST, but a browser need not send either with a GET to `http://0.0.0.0`, which matters for pprof. The guard now also refuses a `Mozilla/` user agent. This was tested with those headers, not with a browser. [Bug 287](bug-287-proxy-looks-local.md) replaced these rules with a token.

## Modules

The adapter is in the root module, because a nested module with a `replace` directive cannot be installed. It raises a few indirect requirements, and a test checks that no binary links libp2p.

Kubo is built with go-libp2p v0.50.0 and the root module has v0.52.0, so `test/clients` is a module that does not import Wayfern. Its cold build took 5 min 45 s of CPU. Both tests ran in a network namespace with only loopback, where the kernel counted no packet without a route.

## Replayed provide calls

A captured call was valid for 5 minutes, so it could restore older addresses or a withdrawn id. Refusing every call that is older than the newest would break Kubo, whose workers send concurrently. An older call therefore still announces its keys, and only the newest sets addresses. A withdrawal or a restart refuses all timestamps up to the newest. A set of seen signatures was rejected: it would have to be saved too, and grows with the rate. The cost is one small fsync per call.

## One key must not cost the others

Kubo sends its keys in batches, ends the run at the first status other than 200, and tries again 22 hours later. A provide call failed for four reasons that concerned one key or one moment: an empty inline file (422), one unconfirmed record (503), a 65th concurrent call (429), and a withdrawal of other content while the call was in flight (403). With real Kubo, an empty file and 200 concurrent calls, 191 of 900 files reached the catalog; now all do.

A 200 therefore means "in the catalog", from where the peer retries by itself, and the body counts what is unconfirmed or invalid. Keeping 503 for an unconfirmed record would be the more literal status, but the only known caller answers it by dropping keys that the peer has never seen.
