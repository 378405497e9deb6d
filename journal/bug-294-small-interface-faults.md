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
| A CAR file was parsed as text. | One error names the format. | `TestCARFileListsItsBlocks`, since CAR files are now read |
| A key of mode 0440 on a read-only mount prevented a start. | If the mode cannot be changed, its group may read it. | `TestKeyOnAReadOnlyMountMayBeReadableOnlyByItsGroup` |
| `WAYFERN_API` was both the target of commands and the address of `serve`. | `WAYFERN_API_URL` is only the target. | `TestURLVariableSelectsOnlyTheTargetOfCommands` |
| "Waiting for" named only the servers while clients limited adoption. | It names both. | `TestWaitNamesTheClientsIfTheyLimitAdoption` |
| The status page's tables broke words at 360 px. | Only peer ids break. | `TestStatusPageFollowsItsProcess` |

A proxy still cannot cache NDJSON. Its headers precede all but the first provider, so no lifetime is known to end before every expiry.
