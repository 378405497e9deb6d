# Bug 246: a coordinator of a grown network refused to start without its log and its revisions

State: fixed

**Found by** a model that suspected a gap in the fix of [bug 221](bug-221-grown-network-refuses-a-damaged-log.md). Another model showed it on real processes.

**How it showed.** A network grew from 2 coordinators to 3. One of the first two got a flipped bit in both its Raft log and `revisions.state`. It refused to start, and said that the network needs a new id (C5).

**Cause.** Without readable revisions, it counted only the coordinators of its network file.

**Fix.** It then assumes that the network may have grown, unless the file has a single coordinator, which cannot sign an addition. It starts as a wiped coordinator does, so it founds no network and does not vote until a majority has restored it.

**Test.** `TestCoordinatorOfAGrownNetworkStartsWithADamagedLogAndNoRevisions`.

**Cost.** If the network still has 2 coordinators, such a process stays unready and logs why, instead of exiting. Its files are kept in `raft.damaged`.
