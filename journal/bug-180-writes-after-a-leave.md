# Bug 180: servers that had left took writes after a restart beyond a split

State: fixed

**Found by** a model that tested the fixes of stops, holds and recovery.

**How it showed.** 9 of 16 servers stopped gracefully, and restarted beyond a split with a provider. All 9 stored its new record, which the other side reported `NOT_FOUND`.

**Cause.** Their saved view still listed them, so they passed the listing check of [bug 4](bug-4-unlisted-holders.md) among themselves. A server that has left is no suspect, so nothing was held.

**Fix.** After a clean stop, a server takes no announce or renewal until the coordinators have accepted its disk. Saving only a confirmed removal was rejected, since its reply can be lost.

**Tests.** `TestServersThatLeftAndRestartBeyondASplitTakeNoWrite` fails without the fix. The tester's `stopped_servers_take_writes.py` and its control pass.

**Cost.** A server that restarts cleanly during a coordinator outage gets new records and leases only by repair until that ends. It could acknowledge none before either.
