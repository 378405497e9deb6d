# Bug 57: a starting reader sent v1 prefixes in new-only

State: fixed

**Found by** models that tested the migration and readers.

**How it showed.** A lookup that began before the first contact, or on a gateway's added event loop, read v1 although v1 was unwritten and v2 complete.

**Cause.** A lookup chose its keyspaces once, under the genesis policy or a saved one. An added loop copied its peer's policy only at its start.

**Fix.** A reader starts a search in v1 only after a policy check, and stops it when the policy drops v1. Stored records must stay findable without coordinators, so it goes on after checks have failed for a third of a request timeout while servers answer. Added loops follow their peer's policy.

**Tests.** `TestStartingReaderReadsNoV1OnceThatIsNotWritten`, `TestAddedFinderFollowsThePolicyOfItsPeer`, `TestNewReaderFindsV1RecordsLongAfterTheCoordinatorsCrash`. The testers' `starting_reader_reads_v1.py` and `added_loop_reads_v1.py` pass, with and without the trigger.

**Cost.** One round trip for a lookup that needs v1 on a loop that has heard no leased server for two heartbeat intervals.
