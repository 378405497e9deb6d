# Bug 423: the lab prints PASS for runs that it has not fully judged

State: open

**Found by** a model's review of the journal and the documents.

**How it shows.** A run passes with ids whose call never ended, which no rate counts. On several machines, `targets`, `expected_phases` and pacing are not judged.

**Cause.** The verdict counts only completed calls, and those checks run only in the process that has the whole network.

**Test.** None yet.
