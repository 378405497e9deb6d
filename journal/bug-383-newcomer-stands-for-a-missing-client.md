# Bug 383: a client that appears stands for a missing one of its version

State: open

**Found by** a model, with random histories against the true share, while it fixed [bug 344](bug-344-departed-peers-open-a-gate.md). Shown in the governor's simulation only.

**How it shows.** Three clients are upgraded, and one old client is cut off. Another old client starts. The census retains one old client and counts one, so adoption reads 75%, although 60% of the running clients are upgraded. A client that is downgraded, or returns from an earlier cut, has the same effect. The mirror case can cause a step back.

**Cause.** Servers report counts, so the coordinators retain the most clients that were counted at one time. They cannot tell a newcomer from the missing client's return.

Weights in a capped subnet have a related error. They are retained as whole clients, and a missing client's true weight rises if others then leave its subnet. With 20 clients, a cap of 12 and random cuts, a bound was off by up to 2.9 points in 20 of 100 histories. That is no limit on the error: by calculation, 30 upgraded and 10 cut-off old clients still read as 75% after 15 upgraded ones have left, instead of 60%.

**What was considered.** Neither was built.

| Option | Why not |
|---|---|
| Retain every decrease of the count | A departure and a start between two readings still cancel. Every return, and every restart of servers, would count clients again for a day. |
| Servers retain identities, and report the missing old ones separately | It needs a new message format. It also counts each identity of a day against the upgraded clients of one moment: one old client with a new identity every hour would weigh 24, where rotation is promised to gain nothing. No server can tell that client from 24 that are cut off. |

**Test.** `TestOldNewcomerDoesNotStandForAMissingOldClient` is expected to fail. The random histories leave these cases out.
