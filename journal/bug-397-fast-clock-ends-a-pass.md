# Bug 397: one server with a fast clock ended a blocked conversion pass

State: fixed

**Found by** a model that tested real processes with offset clocks.

**How it showed.** v2 was full, so the pass was blocked by 20 records. Then one server's clock went ahead by more than `record_lifetime`. v2 was marked complete, v1 writes stopped, and a running provider's records became `NOT_FOUND`.

**Cause.** A holder scanned its page with a cutoff from its own clock, so every record looked expired. The leader retries a page with misses at other holders, and so selected that one for every range. The fill check used the same scan, and a slow clock lowered the expiry that a copy in v2 must have.

**Fix.** The cutoff is the earlier of the local and the network's time, and the required expiry counts from the later.

**Tests.** `TestHolderWithAFastClockEndsNoBlockedPass` fails without the fix.

**Cost.** None.

**Not covered.** A server that lies can still end a range with an empty reply; see the [leads](leads.md).
