# Bug 42: announces used up the lease quota's reserve for renewals

State: fixed

**Found by** a tester (a model) of the providers.

**How it showed.** One writer's single announces filled all of `max_lease_bytes`, and another provider's confirmed records lapsed because its renewal was refused.

**Cause.** Any write that overlapped a stored lease counted as a renewal, and each new shared lease overlaps the previous one.

**Fix.** A provider's write may use the last quarter only if it has no entries, as an `Extend`, or adds neither an entry nor a lease. Repair may use it if it adds no entry.

**Tests.** `TestAnnouncesLeaveTheLeaseReserveToRenewals` fails without the fix, for new and for repeated ids. `lease_quota_reserve.py` and its control pass.

**Cost.** Announces are refused at three quarters of the quota, as documented.

**Limits.** A catch-up may use the reserve, since its sources may have (bug 82). Above three quarters, a repair page with one new entry is refused whole if its leases grow.
