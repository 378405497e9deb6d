# The packages of a holder

**Problem.** `replication.Holder` had 31 fields and 174 methods in 40 files, and each session embedded it. The redesigns of reads, writes and recovery would all have edited that type.

**Decision.** Six packages, listed in [architecture.md](../docs/architecture.md#packages). Each declares what it needs from a sibling as an interface: 2 methods for the read path, 1 for the write path, 8 for reconciliation and 9 for rebalancing. Recovery and rebalancing start sessions directly. A program that resolved each identifier by its type made the move, and the histories of seeds 1 to 8 were identical before and after.

**Left as it was.** The four pull schedulers, and the booleans of a session, which are now exported. Reconciliation still knows the membership, because a reply carries a source's suspects and dependencies.

**Two later simplifications.**

- The traffic counter encoded every request and reply again. `codec.GetSize` walks a message without copying it: 23 to 31 µs and 16 B for a page of 512 entries, against 193 to 215 µs and 57 kB (`BenchmarkCountFullPage`, three runs each on a shared machine).
- A timeout no longer grows for a server that ignores `PageLimit`, since no such server can join a network of this format.
