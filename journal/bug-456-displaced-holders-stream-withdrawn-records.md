# Bug 456: displaced holders streamed withdrawn records until their expiry

State: fixed

**Found by** seed 4363415 at `fc6a40cf`, as `withdrawn_record_streamed`, which a model traced. It was not shown on real processes. The seed's stale disks play no part.

**How it showed.** Eight servers joined, and displaced 4 holders of a key. A withdrawal followed. 30 s later, under a repair interval of 10 s, a new client's lookup streamed the record before it ended as `NOT_FOUND`. Those 4 still had live copies at the end of the run. It takes no fault: any join suffices, and a lookup with a limit of 1 returns such a record.

**Cause.** A displaced holder retains the records that it has handed off. Neither the provider nor repair brings it a withdrawal, but it went on serving them, and a walk reads every server of the region that it meets.

**Fix.** A server omits the claims of retained keys from its pages, unless it is their replica again or has no lease. It had already given up their coverage, so no proof depends on them.

A holder that still awaits its handoff is a source, and must serve its records. That lasts for as long as one successor does not catch up. So a reader also ignores the claims of a leased server that is no replica, unless it has asked it as a source, or no replica has answered with authority by its third retry. The server's rule remains for such slow lookups, and for readers of `6739bd8b`.

**Tests.** `TestDisplacedHolderServesNoWithdrawnRecord` fails without the fix, and the seed has no violation with it. `TestDisplacedHolderServesItsRecordsOnceItMayBeAmongTheClosest` has the two exceptions. `TestLookupStreamsNoWithdrawnRecordOfAHolderThatAwaitsItsHandoff` streams 2 of 36 stale copies without the reader's rule.

**Cost**, by reading: a reader whose walk or stale view meets such a holder first gets its provider one round trip later.
