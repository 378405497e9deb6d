# Bug 266: the sample passed while only unreachable old servers had the records

State: fixed

**Found by** a model that tested the operator's tools.

**How it showed.** Six old servers and two providers reached the coordinators, but no upgraded server. The providers' renewals were `UNCONFIRMED`, and readers found all 60 records in v1. The sample was exhaustive with 0 records, so v2 became complete without a waiver, v1 writes stopped, and all 60 were `NOT_FOUND` (M5).

**Cause.** Only upgraded servers are sampled. Repair could not bring them the renewals, and their copies had expired.

**Fix.** Before each reply, a sampled server pings the other listed v1 replicas, through relays if needed. It refuses the keys for which 3 do not answer, and the leader retries with any replica. A refusal can only delay the mark.

**Tests.** `TestPassWaitsWhileThreeListedReplicasAreUnreachable` also shows that 2 such servers delay nothing. On real processes the network now stays in prefer-new and all 60 records are found. With working relays it still reaches new-only.

**Cost.** One ping to each replica for each request of a sample. Three listed servers that answer no upgraded replica delay an exhaustive sample until they do, or are stopped, and the status does not name them.

**Limits.** Both follow from the code, and were not run. A sample that finds 300,000 records in other ranges passes without the refused ones. One that runs just after the partition heals can precede repair, and then relies on the providers' retries reaching v2.

**Since then,** [passes](proven-completeness.md) have replaced the sample, which removes both limits. A pass covers every range, and its holder reads the other replicas itself. `TestPassJustAfterAHealConvertsTheRecordsOfOldServers` passes with repair disabled.
