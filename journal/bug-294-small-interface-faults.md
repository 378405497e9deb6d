# Bug 294: smaller faults of the routing API, lists and signals

State: fixed

**Found by** a model that tested the clients and connectors.

| Fault | Fix | Test |
|---|---|---|
| An address filter hid a `/dnsaddr` provider behind an empty 200. | Such an address passes unless the filter excludes it. boxo can still drop it with its own filter. | `TestAddressFilterKeepsADNSAddrProviderUnlessItIsExcluded` |
| boxo and Kubo failed after 1 MiB of a reply. | A reply ends before that, and is marked partial. | `TestResponsesFitTheLimitOfBoxo` |
| SIGHUP killed the process silently. | It is logged and ignored. | `TestSIGHUPIsLoggedAndIgnored` |
| A pinned empty inline file stopped `--replace`. | Lists skip it. | `TestListVariantsEqualTheCleanList` |
| Lists of other tools were rejected. | Each format is recognized. Taking any CID from a line would accept error messages as lists. | the same, and `TestLinesThatOnlyMentionACIDAreBad` |
| A CAR file was parsed as text. | One error names the format. | `TestCARFileIsNoList` |
