# Bug 453: a withdrawal missed an earlier claim that only v2 had

State: fixed

**Found by** seed 4362640 of [those with providers' steps](withdrawal-seeds.md), after the fix of [bug 331](bug-331-withdrawal-misses-earlier-claims.md). It was not shown on real processes.

**How it showed.** In serve-both, a claim reached only v2 and was withdrawn at expiry. The provider was downgraded, provided the id again, and withdrew it. New readers got a complete `FOUND` until the first claim expired.

**Cause.** A withdrawal went to v2 only if its own serial might be there, so nobody searched v2 for the id's earlier claims.

**Fix.** It also goes to v2 while anything that the catalog has sent there is unexpired, unless v2 has too few servers.

**Tests.** `TestDowngradedProviderWithdrawsAnEarlierClaimThatOnlyV2Has` fails without the fix, and the seed has no violation with it.

**Cost.** For one lifetime after its last write to v2, an old provider converts the ids that it withdraws.

**Not covered**, by reading: an earlier claim that only v1 has, once v1 writes have stopped. Searching there would reveal the region of every withdrawn id. Holders convert such a claim, and v2 then names it.
