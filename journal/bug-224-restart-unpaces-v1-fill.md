# Bug 224: a restart after one failed page sent a whole fill of v1 at once

State: fixed

**Found by** a model, as a lead from reading the provider; reproduced in the simulator.

**How it showed.** After `resume-v1-writes`, a provider restarted with one unconfirmed page. Within 10 s v1 had 1,488 of its 1,500 ids, which were due over 270 s.

**Cause.** The fix of bug 203 left out v1, because the saved state did not say which of the retried ids were stored nowhere.

**Fix.** The provider keeps a watermark: the serial below which every id has been stored. A retry leaves only those ids to a fill of v1, and only while v1 is not complete. A change of addresses, peer id or network id resets it.

**Tests.** `TestRestartAfterAFailedPageKeepsTheFillOfV1Paced` fails without the fix. It and `TestRetryAfterARestartNeverSkipsV1` check that new ids are still sent at once.

**Cost.** The watermark is saved while a renewal is retried during a fill of v1. An earlier release does not open the catalog meanwhile.
