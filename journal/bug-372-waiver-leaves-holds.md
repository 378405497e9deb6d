# Bug 372: after a site loss, the command that the status named changed nothing

State: fixed

**Found by** a model that tested the operator's procedures.

**How it showed.** A site with 2 of 3 coordinators and 3 of 16 servers was lost. After `network rebuild` and `membership waive`, absent content stayed `UNAVAILABLE`.

**Cause.** The 3 servers were suspects, and only a waiver of selected servers ended their holds.

**Fix.** `membership waive` for all keys also declares the present suspects crashed. Their holds protect only records that it gives up, and its preview already lists them. The command line sends that as a second command, because a change of the replicated waiver would make earlier logs replay differently. A waiver of a prefix does not, since its suspects hold keys outside it too.

**Tests.** `TestWaiverAfterASiteLossAndARebuildEndsItsHolds`.

**Cost.** One more command, if there are suspects.
