# Bug 307: a renewal confirmed records that no server had

State: fixed

**Found by** seed 4200055. The only coordinator's clock was an hour behind, so providers had no policy timestamp. An announce then ended `STORED` with 20 holders, and the record was on none.

**Cause.** Without a timestamp, a v1 renewal sends its leases with the bounds of whole regions, and may not send the records of cells whose digests differ. Those cells were rightly left uncounted. But the empty transfer that followed marked each server as settled, and the next attempt under that view counted a settled server for all its cells without asking it. By reading, `9970e67` has the same path for a provider whose policy is unchecked.

A write of leases alone had the same fault: a server that reported a short deadline was not counted, but was settled.

**Fix.** The transfer gets the receipt that was counted, and none if a cell was skipped.

**Test.** `TestRenewalWithoutATimestampConfirmsNoRecordThatWasNeverSent` fails without the fix. The seed has 4 violations without it and none with it. `TestWriteOfLeasesAloneIsNotConfirmedBeyondTheDeadline` has the case of a short deadline.

**Cost.** Such a renewal now asks the servers again in each attempt, and stays unconfirmed until there is a timestamp.
