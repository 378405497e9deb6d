# Bug 53: one reply's key sets hung a server

State: fixed

**Found by** a model that tested stress and request guards.

**How it showed.** A member's reply of 704 bytes had 40 cells whose union has 2^40 nodes. Servers that joined, restarted or stopped ran out of memory. Two more cases showed in the simulator: other pending keys in each round doubled a session's keys, and each split of a session started another.

**Cause.** Each decoded set was bounded, but their combinations were not.

**Fix.** `keyspace.Overlay` is one diagram that refines several sets. No combination of them has more nodes, so one limit on it bounds all later work. It is applied to a request with its reply (2,048 nodes), to all replies that one copy, repair or handoff combines (32,768), and to the keys that a server derives from them for its next requests (1,024). A session that was split off is not split again.

Approximating a large set was rejected. A smaller coverage is not always safer: `computeCoverage` takes a source that does not cover an epoch for one that has handed its keys off. A limit on the bits that a set may test was rejected too, since two ids with a long common prefix would make correct servers exceed it.

Over the short tests of `lab/simulation`, correct servers reached 258 nodes, 11 cells and 22 intervals in one exchange, and 2,168 nodes combined. The limits are 8 to 46 times that. They were not measured at 60,000 servers, whose regions have the same size.

Several colluding members can still use up the combined limit, so that a copy ignores correct sources. Three can already make absent keys `UNAVAILABLE`. With five, the test's network allocated 859 MiB in all, against 22 to 24 MiB with one.

**Tests.** `TestFaultySetsInRepliesCostBoundedMemory`, `TestOverlayBoundsEveryCombinationOfItsSets`. The tester's `source_reply_hangs_server.py` passes, with and without the trigger. The handlers have not been fuzzed.

**Cost.** One overlay for each reply and each evaluation of a copy. Its time was not measured by itself.
