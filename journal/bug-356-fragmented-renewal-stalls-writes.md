# Bug 356: a fragmented renewal stalled all writes

State: fixed

**Found by** a tester, which is a model, at `6739bd8b`.

**How it showed.** Among 3 servers, a provider renewed a million ids after withdrawing every second one of two million. The renewal failed, and other providers' announces took 20 s or failed.

**Cause.** The serials of a renewal page are scattered over the whole catalog, so each page rewrote nearly all lease rows of its provider in one update. That outlasted the request's timeout, and retries queued behind it.

**Fix.** Leases without entries are written in parts of about 4,096 serial ranges, and one part at a time competes with other writes. Rows are sorted one by one instead of together, and the large slices grow by doubling.

**Tests.** `TestFragmentedRenewalIsWrittenInSmallUpdates` fails without the fix. `BenchmarkFragmentedRenewal` measures one page, in single runs of 10 pages on 4 cores that other tests shared, so its allocations are the firmer figure:

| Change | Time | Allocated |
|---|---|---|
| none | 4.6 s | 3.7 GB |
| parts, rows sorted singly, and no index segments for most removed rows | 2.0 s | 1.9 GB |
| also doubling | 1.3 s | 1.4 GB |

On real processes the renewal took 87 s, and the slowest of 242 other announces 1.35 s.

**Cost.** Such a request needs up to 24 syncs instead of one, and a quota may refuse only some of its parts. Each page still rewrites most rows, so the work of such a renewal grows with the square of the catalog.
