# Bug 190: a provider with an unchecked policy showed v1 positions of new ids

State: fixed

**Found by** a model that tested disclosure, as a lead; reproduced in the simulator.

**How it showed.** A new provider was cut off with 2 servers across the step to new-only, and then provided ids. It sent no multihash, but the servers got 64 bits of some ids' v1 positions, and a prefix of others. That tests a guess of the content, as a v2 position does.

**Cause.** The policy check walked to the id's position. A renewal needs no check, and its bounds were the offsets of its first and last id.

**Fix.** The check walks to the peer's own position. Without a checked policy, a v1 `Extend` has the bounds of its region, and differing digests cause no resend.

Such a provider must go on renewing in v1, since it cannot tell a split from a coordinator outage. So its renewals still show their regions, and a reader's prefix where it has to walk to one.

**Tests.** `TestProviderBeyondASplitSendsNoV1OffsetInNewOnly` and `TestPolicyCheckBeyondASplitRevealsNoV1Prefix` fail without the fix.

**Cost.** For such an `Extend`, a server digests all of the provider's entries in the region.
