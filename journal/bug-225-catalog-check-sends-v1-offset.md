# Bug 225: the check of a catalog showed v1 positions of new ids

State: fixed

**Found by** a model that checked client histories through migrations, on real processes (`catalog_check_sends_v1_offset.py`).

**How it showed.** In new-only, a new provider with an unchecked policy sent 2 servers 64 bits of the v1 position of one id in each region. It was cut off across the steps (3 of 3 providers), or had a reordered network file (6 of 6).

**Cause.** The request for the provider's leases had that offset as its bounds. The fix of [bug 190](bug-190-v1-positions-under-an-unchecked-policy.md) covered only renewals.

**Fix.** The request has no bounds, on which its leases never depended. The check still runs without a checked policy, so that a restored catalog is noticed during a coordinator outage. It shows the regions or prefixes that the renewals of the same ids show.

**Tests.** `TestCatalogCheckBeyondASplitSendsNoV1Offset` fails without the fix. Both cases of the script pass, as do their controls.

**Cost.** None known.
