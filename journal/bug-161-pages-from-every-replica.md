# Bug 161: a reader on a slow link never got most providers of a long list

State: partly fixed

**Found by** a model that tested the Go API and the clients.

**How it showed.** One id had 90 providers with 1.1 kB of addresses each. At 2 Mbit/s a new reader got the same 16 in every lookup, and an old one 64 to 79. The lists were marked partial.

**Cause.** Every replica was asked for each later page in full, and for the first if its digest came before any page: 2.7 MB for a list of 0.12 MB. The lookup also ended half a request timeout after its last provider, while pages were arriving.

**Fix.** Later pages are compared by digest too. A lookup fetches at most 3 first pages or 2 later ones at a time, and the other replicas' digests wait for those. While a page is due, it waits a whole request timeout.

In the first attempt a fetch of a later page delayed every proof, as that of a first page does. A faulty replica with endless pages then made absent content `UNAVAILABLE`, which `test/faulty` showed.

**Tests.** `TestReaderOnASlowLinkGetsEveryPage` fails without the fix; its reader gets 77 kB instead of 345 kB. In the tester's `popular_content_on_slow_link.py`, on a loaded machine, 4 of 6 lookups at 2 Mbit/s were complete and each reader saw all 90.

**Cost.** A round trip more for a page that differs among the replicas, and for each further 3 distinct first pages. With a silent replica among those paging, a partial list ends 1.5 s later.

## Pages that outlast a request timeout

**Causes.** Such a page never arrived, whatever the lookup's timeout. Its lateness also caused more copies: from a walk, through relays, from bridges, and for each replica that started over.

**Fix.**

- With 3 reads of pages unanswered, further reads ask for digests. A page's successor is fetched once, a late fetch is relayed only after a `Ping` has found a path, and no fallback starts while over F+1 replicas have named a missing page.
- Until some replica has sent a last page, a lookup waits 4 request timeouts for a further provider.
- A lookup with a timeout above 10 s quadruples the timeout of its reads after a page has timed out, up to 16 times, and then fetches one page at a time. Only servers that have answered a read of the key get the longer timeout. The calls to bridges grow likewise after 3 timeouts, and end with the lookup or its refusal.

**Tests.** `TestReaderGetsPagesThatOutlastARequestTimeout` and `TestOldReaderGetsBridgedPagesThatOutlastTheirTimeout` get no provider without the fix. They passed with 30 and 12 seeds. The script passes at 1 Mbit/s, where all 6 lookups were complete, and at 200 kbit/s, where those with a timeout of 60 s took 13 and 24 s.

**Limit.** A lookup still receives 3 to 7 copies of the list. At 200 kbit/s the default timeout is too short for that: the new reader's list was partial, and the old reader got `UNAVAILABLE`.

**Cost.** A round trip more if the first 3 servers that are read are silent. If all replicas fall silent in the middle of a list, the partial result comes at the default timeout instead of after 3 s.

**Test of what remains.** `TestReaderOnAVerySlowLinkGetsEveryPageWithinTheDefaultTimeout` is expected to fail.
