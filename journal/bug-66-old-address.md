# Bug 66: readers kept getting an old address

State: fixed

**Found by** models that tested providers, readers and the operator's tools.

**How it showed.** After an address change, records kept the old address for up to two days: after a lowered lifetime, after a clock step within ε, and with a restored or first-release catalog. A catalog that was restored at its backup's address kept that of the lost run.

**Cause.** Holders prefer the lease that expires last. New ids got serials that an earlier shared lease covered. A new lease matched a longer one only after a lowered lifetime. And the saved state was trusted to know every lease.

**Fix.** An address change skips the serials of the shared lease. A new lease matches any earlier expiry that servers can have accepted. After a start, the provider sends an `Extend` without leases to 2 replicas in each region that has one of its ids, one region per probe interval. Each names the provider's longest lease for each of its 4 latest address lists. A lease of its own that the saved state does not account for raises that expiry, and renews the catalog if its addresses differ.

A first version read 3 of the provider's records instead. An old provider cannot open v2 pages, and the sample missed a lost run that had reached only other regions.

**Tests.** `TestNewIDHasTheNewAddressAfterALoweredLifetime`, `TestNewAddressWinsAfterAClockStepWithinTheTolerance`, `TestRestoredCatalogReplacesLongerLeasesThatItDoesNotKnow`, `TestRestoredCatalogReplacesTheAddressOfALaterRun`, `TestRestoredOldProviderInNewOnlyReplacesTheAddressOfALaterRun`, `TestRestoredCatalogReplacesAnAddressThatReachedOnlyOneRegion`.

**Cost.** Each start with a catalog takes 2 requests and a view for each region, against at least 20 requests for its renewal. Servers of `e1c6e05` name no lease. A lease that neither replica has yet is replaced by the next renewal. After a clock step, a withdrawn id can last ε longer.
