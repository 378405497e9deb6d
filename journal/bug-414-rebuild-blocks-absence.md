# Bug 414: absence needs an operator after a rebuild or the replacement of all v2 servers

State: open

**Found by** a model's review of the journal and the documents.

**How it shows.** After most coordinators' disks are lost, absent content is `UNAVAILABLE` until `network rebuild` and `membership waive`. Key filters then prove nothing for 7 days, and revocations that the survivors missed must be repeated. Replacing all v2 servers at once blocks absence for H.

**Cause.** The survivors cannot know what the lost majority committed ([bug 17](bug-17-dead-ends.md)), and new servers have no source for the former ones' records.

**Test.** `TestRebuiltNetworkProvesAbsenceWithoutAWaiver` is expected to fail. The replacement of all v2 servers has none.
