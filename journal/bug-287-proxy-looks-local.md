# Bug 287: a proxy on the peer's host gave every caller admin access

State: fixed

**Found by** a model that tested the clients and connectors.

**How it showed.** Behind nginx 1.31 with only `proxy_pass`, a remote caller without a token withdrew ids and stopped the peer.

**Cause.** The guard took a loopback connection without certain headers for a local program. It recognized a plain nginx by HTTP/1.0, which is no longer nginx's default.

**Options.**

| Option | Verdict |
|---|---|
| More headers, or a marker header from the CLI | A TCP relay sends exactly its caller's bytes. |
| Admit sockets of the peer's own user | A proxy that runs as that user passes. Linux only. |
| The status names the token's file, and the CLI reads it | Fails for other users and containers, and a remote API could name any file. |
| Serve the API on a Unix socket too | A second transport, whose calls would not wait in an inherited socket's queue. |
| **A Unix socket gives out a token** | Chosen. |

**Fix.** Admin routes always need a token. A process writes its local token to every connection of the socket `wayfern-api-HOST:PORT`, which is abstract on Linux, and so has the scope of a loopback address. The client derives that name from its own URL, and only for an address of its host, so no reply can make it send a token elsewhere. The local token is a hash of `api.token`, so it outlasts a restart and reveals no other credential. The header rules are deleted.

**Cost.** Local scripts that call the API directly must send `api.token`. No design admits them and refuses a relay. The file socket of other systems is tested only on Linux.

**Tests.** `TestProxyOnThePeersHostGrantsNoAdminAccess` runs nginx; on the previous release its five admin requests got 200. `TestLocalClientGetsATokenUnlessOneIsRequired`, `TestOtherHostsGetNoLocalToken`.
