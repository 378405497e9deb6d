# Bug 66: readers kept getting an old address

State: partly fixed

**Found by** models that tested providers, readers and the operator's tools.

**How it showed.** After an address change, records kept the old address for up to two days: after a lowered lifetime, after a clock step within ε, and with a restored or first-release catalog. A catalog that was restored at its backup's address kept that of the lost run.

**Cause.** Holders prefer the lease that expires last. New ids got serials that an earlier shared lease covered. A new lease matched a longer one only after a lowered lifetime. And the saved state was trusted to know every lease.

**Fix.** An address change skips the serials of the shared lease. A new lease matches any earlier expiry that servers can have accepted. After a start, the provider reads up to 3 of its own records by prefix, from 2 replicas each. A lease of its own that the saved state does not account for raises that expiry, and renews the catalog if its addresses differ.

An old provider cannot open v2 pages. While only v2 is required, it assumes such leases if its addresses have changed and the lifetime was lowered.

**What is left.** That provider does not notice a restore at the backup's own address, and serves the lost run's until its next renewal. `Peer.Renew`, or providing the ids again, ends it. A fix needs the `ExtendReply` to name a holder's lease. The check is also a sample, so it misses a lost run that renewed none of the 3 records.

**Tests.** `TestNewIDHasTheNewAddressAfterALoweredLifetime`, `TestNewAddressWinsAfterAClockStepWithinTheTolerance`, `TestRestoredCatalogReplacesLongerLeasesThatItDoesNotKnow`, `TestRestoredCatalogReplacesTheAddressOfALaterRun`. `TestRestoredOldProviderInNewOnlyReplacesTheAddressOfALaterRun` is expected to fail. All five of the testers' cases pass, with and without the trigger: `old_address_after_lower_lifetime.py` in three forms, `old_address_after_clock_step.py` and `failback_keeps_standby_address.py`.

**Cost.** Up to 6 reads and 3 views for each start with a catalog. After a clock step, a withdrawn id can last ε longer.
