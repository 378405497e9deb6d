# Bug 321: one unanswered query postponed withdrawals

State: fixed

**Found by** seed 4321941, as `withdrawn_record_returned`.

**How it showed.** A client withdrew an id just after its announce was `STORED`. It sent no withdrawal for 14 s, and readers were given the record.

**Cause.** A pass over the pending withdrawals sent nothing while the peer counted as cut off, which means that its latest queries have been unanswered for a request timeout. Replies to writes do not end that state. The seed has cut links and an earlier overload, after which a peer starts no rejoin, so an idle client presumably stayed cut off until a later probe. That part was not traced.

**Fix.** A pass is postponed only once no query has been answered for two periods of the idle probes.

**Tests.** `TestUnansweredQueriesDoNotPostponeAWithdrawal` fails without the fix. The seed has no violation with it.

**Cost.** A provider that has really lost its link signs and sends its pending withdrawals for up to two more minutes, with their backoff.
