# Bug 412: three faulty servers can end a lookup or block an election

State: open

**Found by** a model's review of the journal and the documents.

**How it shows.** Three servers that report an overload before any other answers end a client's lookup as `UNAVAILABLE`. Three that lie about epochs keep a restarted bare majority of coordinators from electing a leader. No answer is wrong.

**Cause.** A reader believes three refusals (`lookup/overload.go`), and a restarted coordinator believes three [witnesses](bug-13-restored-disks.md) (`coordinator/witness.go`).

**Test.** `TestThreeNearServersThatReportALastingOverloadEndNoLookup` and `TestThreeFalseWitnessesPreventNoElection` are expected to fail. Two faulty servers have neither effect.
