# Bug 350: the status required a keyspace that providers had dropped

State: fixed

**Found by** a model that checked a record of clients' requests against the promises.

**How it showed.** For about one lease of a step back, writes were `STORED` in v1 alone, while the status still required v2. No read was wrong.

**Cause.** Providers follow a policy once it is issued, and the status shows it once it is installed. [Bug 319](bug-319-status-requires-a-dropped-keyspace.md) removed the dropped keyspaces from the status in only one case.

**Fix.** The status always requires only what both the installed and the latest policy do, and lists the rest under `unenforced`. `migration status` does the same in `keyspaces`. The lab's monitors still record a policy whose successor drops a keyspace.

Providers could not wait instead. They learn of an installation at different times too, and they must stop v1 writes before a status says that those have stopped.

**Tests.** `TestStatusNeverRequiresMoreThanAProviderDuringSteps` has a step back and the stop of v1 writes, and fails without the fix. The reproduction on real processes passes.

**Cost.** None. A keyspace leaves `required` one lease earlier, so only the phase says that v1 writes have stopped everywhere.
