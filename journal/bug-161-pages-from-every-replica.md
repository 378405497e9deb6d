# Bug 161: a reader on a slow link never got most providers of a long list

State: partly fixed; the rest not reached

**Found by** a model that tested the Go API and the clients.

**How it showed.** One id had 90 providers with 1.1 kB of addresses each. At 2 Mbit/s a new reader got the same 16 in every lookup, and an old one 64 to 79. The lists were marked partial.

**Cause.** Every replica was asked for each later page in full, and for the first if its digest came before any page: 2.7 MB for a list of 0.12 MB. The lookup also ended half a request timeout after its last provider, while pages were arriving.

**Fix.** Later pages are compared by digest too. A lookup fetches at most 3 first pages or 2 later ones at a time, and the other replicas' digests wait for those. While a page is due, it waits a whole request timeout.

In the first attempt a fetch of a later page delayed every proof, as that of a first page does. A faulty replica with endless pages then made absent content `UNAVAILABLE`, which `test/faulty` showed.

**Tests.** `TestReaderOnASlowLinkGetsEveryPage` fails without the fix; its reader gets 77 kB instead of 345 kB. In the tester's `popular_content_on_slow_link.py`, on a loaded machine, 4 of 6 lookups at 2 Mbit/s were complete and each reader saw all 90. At 1 Mbit/s and below the script still shows the bug.

**Still open.** A page that needs longer than `request_timeout` never arrives, whatever the lookup's timeout: `TestReaderGetsPagesThatOutlastARequestTimeout` is expected to fail. On real sockets a lookup also still receives 0.4 to 1.8 MB, probably through retransmissions.

**Cost.** A round trip more for a page that differs among the replicas, and for each further 3 distinct first pages. With a silent replica among those paging, a partial list ends 1.5 s later.
