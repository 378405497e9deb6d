# Bug 140: a busy unreachable server that advertises a secondary address stays listed

State: fixed

**Found by** a model that tested the fix of bug 90.

**How it showed.** A server on `0.0.0.0` advertised its host's secondary address and made 300 lookups/s. 150 s after a firewall began to drop its inbound packets, it was still listed and ready.

**Cause.** Its added event loops send from the primary address, so they count as another host. By the code, a forwarded port with hairpin NAT does the same.

**Fix.** An added loop's calls to its own peer bypass the sockets, as the peer's calls to itself do, and so count as no evidence whatever the routes or the NAT.

**Tests.** `TestCallsToTheOwnerComeFromItsOwnAddress`, and `TestAddedLoopCallsItsServerWithoutASocket` on a whole server. The tester's case with a firewall was not run again.

**Cost.** None measured.
