# Bug 252: a change of leader voided `declare-crashed`

State: fixed

**Found by** a model that tested the operator's commands.

**How it showed.** 20 of 29 servers crashed, and `declare-crashed` exited 0. If the leader changed within about 10 s after that or 5 s before, they stayed listed. No write was confirmed until the command was repeated.

**Cause.** Only the leader kept the declaration, in memory, and only if it already knew the servers to be overdue.

**Fix.** The roster has the declaration's epoch. For 4 lease bounds of epochs, a leader lets the silent members expire, unless it has seen a third of the servers renew since.

**Tests.** `TestDeclareCrashedOutlastsAChangeOfLeader` fails without the fix. `TestDeclareCrashedDoesNotCoverALaterMassSilence` guards the limit. A model that tested the fix showed that earlier releases refused its snapshots, since the extension came last. `TestSnapshotHasTheDeclarationBeforeTheRecentCommands` guards its new number.

**Cost.** Snapshots get an extension that earlier releases skip. A leader that is elected within those 4 lease bounds cannot tell a new mass silence from the declared one. Its members then become suspects, as after a smaller loss.
