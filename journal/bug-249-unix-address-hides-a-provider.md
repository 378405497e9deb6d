# Bug 249: Helia omitted a provider that had a `/unix` address

State: fixed

**Found by** a model that tested the IPFS clients.

**How it showed.** A provider had a TCP address and `/unix/tmp/ipfs.sock`. Helia's client returned no provider and no error, while boxo's returned it (H7).

**Cause.** Go writes the path of a `/unix` address unescaped, and JavaScript expects it percent-encoded. Helia drops a record if one address does not parse. Its library also lacks `/plaintextv2`, and has every other protocol name of Go's.

**Fix.** `/routing/v1` omits addresses with these two protocols, unless `filter-addrs` names them. The provider is still listed. No text form of a path suits both libraries.

**Tests.** `TestRoutingOmitsNonPortableAddressesUnlessRequested`. Helia's client now returns the provider of a real network.

**Cost.** A caller that dials such addresses must name them in `filter-addrs`, or use `/api/v1/find`.
