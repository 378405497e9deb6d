# Bug 89: replies left from another address than the one that was called

State: fixed

**Found by** a tester (a model) of stress and networking.

**How it showed.** Servers listened on `0.0.0.0` and advertised a secondary address. A client behind NAT got no reply, because each came from the primary address.

**Cause.** The kernel chose the source by its routes.

**Fix.** On Linux, a socket with a wildcard address and a fixed port reads each packet's destination with `IP_PKTINFO` or `IPV6_RECVPKTINFO`, keeps it for the last 65,536 to 131,072 callers, and sends from it. That covers QUIC on the same socket. Sending always from the advertised address was rejected, since behind a one-to-one NAT it is not local.

Other systems now do the same with `golang.org/x/net`, and Windows with `golang.org/x/sys`. None was available for a test: the code compiles for macOS, FreeBSD and Windows, and that for macOS and the BSDs passes the test when it replaces Linux's own. Whether each kernel honours the source, above all for an IPv4 caller of a `[::]` socket, is unverified, and [the manual](../docs/transport.md) says so. No failure is known on any system.

**Tests.** `TestRepliesLeaveFromTheCalledAddress`, for IPv4 and dual-stack sockets. The tester's script `reply_source_address.py` passes. Each control passes too.

**Cost.** A map lookup and a control message for each packet of such a socket; not measured.
