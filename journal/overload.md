# Retries that kept a network down

Problem: on 18 machines at 120 announces and 300 lookups a second, a third of the servers lost power for 35 s. No answer was wrong, but 260 s later no absent lookup had an answer and every machine was at 100% CPU. At a quarter of the load the same fault healed in 25 s. `separate-machines.md` has both runs and the repeat. Nothing in virtual time had shown it, because there CPU is free.

Each recovery mechanism was cheap alone, and each was triggered by the overload that the others caused.

| Loop | Evidence | Change |
|---|---|---|
| A lookup without a quorum read all 20 replicas again every 500 ms, and walked every third time | one client with 5 lookups/s sent 2,400 packets/s; reads were 31% of a server | While 3 replicas lack authority, only 3 of those are asked, once a second. A failed lookup sends at most 150 requests. |
| One unconfirmed id renewed the provider's whole catalog | renewal scans were 13% | A list of unconfirmed ids, retried with backoff. |
| A write retry went to all 20 again | from reading | It skips those that acknowledged. |
| 64 announces ran and the rest queued singly | announce p50 of 3 s after a restart | Waiting calls share one announce: 1,000 calls take under 2,000 requests instead of 20,000. |
| Storing a lease rebuilt the provider's whole lease set | 2.9 ms at 5,000 leases; `Store` was 25% | Only overlapped segments are merged: 0.7 ms, fsync included. |
| Catch-up copied every source once per past epoch | 3 of 60 servers ready two minutes after the load stopped | One copy serves all older gaps. |
| The lease's self-read timed out behind the reads | membership swung between 37 and 60 | A recent real read counts instead, and servers refuse work beyond half a second. |

The changes went in together, so apart from the two measured in the table I cannot say what each gains by itself.

One of them broke recovery at first. With the acknowledged servers skipped, a retry went only to dead ones, and nobody told the writer that they had been removed. `TestLossOfThirtyPercent` caught it. A retry now also asks one live replica for its view.

## Handoff

Counting messages by type in a simulated rolling upgrade of 100 servers showed 48,000 handoff requests of 2 kB each, and a real profile had 23% in signature checks of pushed records. Every view change started a handoff on every server, which attached the view, pushed whole leaves to successors that had them, and was abandoned at the next change. It now waits for a view that is L old, skips empty shares and attaches the view only on request, and a holder does not verify what it already holds. Summary leaves at the edge of a key set are split further. Together: from 9.0 to 6.3 cores over the first 100 s of that scenario, in one run each on a shared machine.

## faults.json

The first `faults.json` upgraded 350 of 500 servers in 25 s with 250 ms epochs, a 60 s record lifetime and 140 lookups/s. It passes in the simulator. On real sockets it saturated an otherwise idle 32-core machine from 35 s on, with a flat profile, and never got a valid census reading. It stays as `simulated-faults.json`. The present file has the same peers, faults, targets and phases, but starts at 60% upgraded and has about half the load and longer background timers. `test-changes.md` has an independent verdict.

Routing upkeep was 1.8 of 3.2 million queries there, so I tried growing the refresh interval sixfold instead of doubling it. Clients then filled their tables too slowly and kept dead contacts, which two tests caught, and I reverted it.

## Why these were not enough

**They did not fix the collapse; the redesign in `reconciliation.md` did.** The repeat in `separate-machines.md` recovered from the loss of a third only in part, and not at all from the following split while the load lasted. Two changes followed it: summaries keep their lease states between calls, which was 22% of a server, and a copy goes parallel once a source yields 64 records or fewer, rather than none.

My next guess was that catch-up only pulls and suspends repair, so that the sources never become equal and every copier lists all records of each of 40 sources. Commit 2882730 pushes during catch-up, invalidates only the serials that a renewal covers, and stops counting shared leases twice in the lease cache. I ran the first 255 s of the same fault plan on it, once, and read only readiness. 53 of 60 servers were ready 25 s after the last total restart, against 49 before, but only 20 to 37 after the third returned, against 46, and healthy servers were still expelled. That is no clear gain, so it is reverted.

What I planned to try next, of which all but the first were then built:

- A copy that excludes records whose lease was signed after the gap, so that its digests can match under load.
- Leaves that list short hashes of ids, and fetch only the missing records.
- One lease for many single announces. Each record now carries its own, which doubles the signature checks and fills the lease cache.
- Lease renewals on a socket and goroutine that requests cannot delay.

10,000 servers started at once on about 15 cores were not ready after 4 minutes; in waves of 500 they are. Failed renewals now back off once the lease is lost, but that start has not been repeated.
