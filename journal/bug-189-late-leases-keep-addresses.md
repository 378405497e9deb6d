# Bug 189: leases from beyond a lowered lifetime's retention kept a former address

State: fixed

**Found by** two models, which tested histories of requests and the pacing, on real processes.

**How it showed.** `record_lifetime` was lowered while servers and a provider reached no coordinator. After the heal the provider changed its address and got `STORED`, but lookups gave the former address for up to one former lifetime.

**Cause.** Holders serve the lease with the latest expiry. The cut-off servers had taken renewals that end after `RetainedExpiry`. The provider assumed that they had refused those, and no server would have accepted a new lease that long.

**Fix.** A server accepts an `Extend` up to the expiry of the longest lease that it holds for that provider. While the provider has signed a lease with former addresses that exceeds the limit, each write asks its servers for their leases, and sends those that have one a lease of the same expiry. A holder that returns later gets it with the next renewal.

Rejected: raising `RetainedExpiry` while there are suspects. Servers that all lose the coordinators together are no suspects.

**Tests.** The three cases of `TestNewAddressReplacesLeasesOfServersThatMissedALoweredLifetime` fail without the fix. The testers' `far_side_lease_keeps_address.py` and `lowered_lifetime_keeps_address.py` pass, as do their controls.

**Cost.** One or two more requests to each server of a write, until that lease is within the limit. The call does not wait for them. The servers must be upgraded. An id that is withdrawn afterwards lasts until that expiry ([bug 11](bug-11-expiry-after-withdrawal.md)).
