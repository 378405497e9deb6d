# Bug 153: a provider that had lost its catalog kept the address of the lost run

State: fixed

**Found by** a model's reading of the provider's code, as a lead. A model that tested the Go API and clients showed it on real processes.

**How it showed.** A provider whose clock was 2 minutes fast lost its catalog, and announced the same ids from another port with the right time. Readers got the old port.

**Cause.** Readers prefer the highest lease sequence, which follows the clock. The check that finds unknown leases ran only for a catalog with ids.

**Fix.** After a start with an empty catalog, the first addition starts the check. Only a lease whose sequence is ahead of the clock counts, since all ids have new serials. An id that is added after the check, in a region that it did not visit, gets its address with its first renewal.

**Tests.** `TestEmptyCatalogReplacesTheAddressOfALostRun` fails without the fix for the fast clock. A lowered lifetime did no harm.

**Cost.** Two small requests for each region, once in a run.
