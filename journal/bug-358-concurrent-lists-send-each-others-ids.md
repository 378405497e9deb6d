# Bug 358: concurrent lists each send the ids of all others

State: fixed

**Found by** a model that tested a provider on real processes.

**How it shows.** Eight concurrent lists take 101 s, against 15 s one after another.

**Cause.** A list's sweep sends every id between its first and last serial, and concurrent lists interleave their serials (`announce/bulk.go`, `pager.go`).

**Fix.** The sweep of a list's new ids reads only its own serials. Its leases still cover the whole span, so that interleaving adds no lease. Its pages replace no row of the backlog, since they lack a part of their area.

**Test.** `TestConcurrentListsSendEachEntryOnce`. Two lists of two chunks each sent 39% more entries than they have.

**Cost.** Holders' digests count every entry that a lease covers. So a region whose attempt fails beside another list is sent again instead of compared.
