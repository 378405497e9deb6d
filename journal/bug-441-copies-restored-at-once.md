# Bug 441: the upgrade's copies left the fourth release without a leader

State: fixed

**Found by** a model that tested real processes.

**How it showed.** The changelog said to copy each data directory in order to return to `6739bd8b`. The only return that it described restores all copies at once. No coordinator then voted, no write was confirmed, and ids since the upgrade were `UNAVAILABLE`.

**Cause.** That release detects copies, unlike the one for which the return was written. Each process waited to catch up from the others.

**Fix.** The step now says to return one process at a time. With 3 coordinators and 10 servers, that kept the later records and withdrawals, and writes were confirmed.

**Tests.** None in the repository, since only the changelog has changed. Both orders were run on real processes.

**Cost.** None.
