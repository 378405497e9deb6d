# Bug 285: each keyspace admitted different servers of a full subnet

State: fixed

**Found by** a model that started 18 new servers at once in one /24.

**How it showed.** Each keyspace admitted another 16. An all-new network of such subnets read 94.6% upgraded, below the gate of new-only, and `membership list --old` named nobody.

**Cause.** The limit was counted in each keyspace, and a server's two first renewals race. The share counted the members of v2, and the list went by the software's version.

**Fix.** A subnet counts each server once, and one that any keyspace has admitted passes in all. Admitting to v2 only the members of v1 would have been simpler, but refuses every first v2 renewal that arrives early. In a stored roster that already differs, the members of v1 join v2, and a server that only v2 lists keeps that lease. The list now gives a server the version of the newest keyspace that lists it, as the share does.

**Tests.** `TestBothKeyspacesAdmitTheSameServersOfASubnet`, `TestMemberOfAFullSubnetJoinsTheNewKeyspace`, `TestListingOfOldServersHasThoseThatOnlyV1Lists`.
