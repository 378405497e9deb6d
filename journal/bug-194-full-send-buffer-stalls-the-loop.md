# Bug 194: a full send buffer stalled the event loop

State: fixed

**Found by** a model that read the code of the transport. It was reproduced on the socket, not on a whole peer.

**How it showed.** With Linux's default buffer limit and an interface of 1 Mbit/s with a long queue, 1,000 writes took 8.3 s, and one 0.92 s. Event loops and the socket's reader make such writes, so timers and replies wait as long.

**Cause.** After `EAGAIN`, a write waited without a limit until half of the buffer was free.

**Fix.** It waits 50 ms. If that fails, a full buffer drops packets at once for a second, and calls retransmit them. The same writes now take 54 ms. Other systems and addresses with a zone still use the standard library's write.

**Test.** `TestFullSendBufferDropsPacketsInsteadOfBlocking` fails without the fix.

**Cost.** 797 of those 1,000 packets are lost. At 100 Mbit/s none is.
