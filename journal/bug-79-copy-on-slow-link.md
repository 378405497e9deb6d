# Bug 79: a catch-up over 2 Mbit/s never stored a page

State: fixed

**Found by** a tester (a model) of stress and slow links.

**How it showed.** A new server received 36 MB and stored no entry.

**Cause.** A page had 512 records whatever their size, and its timeout ignored bytes. After half a request timeout other sources sent the same ranges over the same link.

**Fix.** A timeout divides the page size for that server by 8, down to 8 records, for pulls and pushes. The size then follows the time of each page, so that a session keeps its ranges. A pull names it in extension 6 of `Reconcile`. Earlier releases skip that, so the timeout grows too, up to that of 8 more pages.

**Tests.** `TestCatchUpEndsOnALinkThatIsTooSlowForAFullPage` and `TestHandoffEndsOnALinkThatIsTooSlowForAFullPage` fail without the fix. In `catch_up_never_ends_on_slow_link.py` the server was ready within 60 s, after receiving 12 MB for 5 MB of records. Its control passes.

**Cost.** After a timeout with another cause, at least three pages from that server are smaller.
