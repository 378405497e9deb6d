# Bug 348: upstream routers hid signed and newer records

State: fixed

**Found by** a model that tested the connectors, and a model that compared the code with the sources of Kubo and boxo.

**How it showed.** 18 of 30 results of `ipfs routing findpeer` had only a router's old address. IPNS returned an old record if the newest took over 2 s. A router that sent one record 100 times hid its next, and a JSON list of 4.3 MiB gave 503.

**Cause.** Unverified records were streamed at once, and Kubo reads only the first. IPNS used the lists' timeout for late routers. Repeated records counted towards the limit, and a JSON list was decoded whole.

**Fix.** Unverified records wait for Wayfern's lookup, those of providers for at most 2 s. One for a peer with a signed record starts with the signed addresses, since the last line counts. IPNS waits for all routers, and marks a record as partial after a failure. Only distinct records that pass the filters count, and a JSON list is decoded by element.

**Tests.** `TestUnverifiedRecordFollowsTheSignedOneAndIsNotCached`, `TestGatewayForwardsTheNewestValidIPNSRecord`, `TestListGivesItsFirstDistinctRecords`.

**Cost.** A router that hangs delays each IPNS lookup by `upstream_timeout`. While Wayfern is unavailable, a router's providers come after 2 s, and its peer records after the lookup's timeout.
