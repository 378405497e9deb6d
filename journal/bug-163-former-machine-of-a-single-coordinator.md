# Bug 163: the former machine of a single coordinator led a second history

State: fixed

**Found by** a model that tested the operator's tools and disks.

**How it showed.** The only coordinator moved with its disk, and its former machine started again before the new one. A server that joined with the first network file got a view of a future epoch from it, and spread that. The live coordinator refused every server, and after a restart was never elected.

**Cause.** Only other coordinators check which process is at a listed address ([bug 36](bug-36-moved-coordinator.md)), and there were none.

**Fix.** A process cannot tell whether it is at that address, since it may be behind NAT. But a server with the latest revision calls no other. So a single coordinator whose address may have changed redirects a server that lacks that revision, and the server fetches it at once. A move by DNS alone changes no revision: there, the former machine must stay off until cached records have expired.

**Tests.** `TestFormerMachineOfASingleCoordinatorGrantsNoLease` fails without the fix. The tester's `single_coordinator_former_machine.py --former-first --restart` passes.

**Cost.** In such a network, each join and each revision costs a server one failed renewal. Servers of earlier releases fetch the revision only once their lease has ended.
