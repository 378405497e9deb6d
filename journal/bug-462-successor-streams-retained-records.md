# Bug 462: a displaced holder that becomes a replica again streams withdrawn records

State: open

**Found by** seed 4374001 at `97d59ac3`, as `withdrawn_record_streamed`, which a model traced. It was not shown on real processes.

**How it shows.** Joins displace two holders of a key, and 15 providers withdraw it. 45 s later a replica stops. For about 2 s, lookups then stream 6 or 7 of those providers. All of them end as `NOT_FOUND`, so only a caller that takes streamed providers, or sets a limit, gets a withdrawn one.

**Cause.** No withdrawal reaches a displaced holder. Since [bug 456](bug-456-displaced-holders-stream-withdrawn-records.md) it serves no retained claim, unless it is a replica again. It then serves them before its copy has brought the withdrawals.

**Not tried.** It could omit them until that copy ends. But it may be the only live holder, so readers would have to ask for them once no replica with authority answers, as they do for servers that are no replicas.

**Test.** `TestSuccessorServesNoWithdrawnRecordThatItHasRetained` is expected to fail.
