# Bug 349: the connector kept a dead address, and stopped at a missing block

State: fixed

**Found by** a model that tested the connectors.

**How it showed.** Without provide calls, records kept Kubo's first address after it moved. One `ipfs files cp` of remote content stopped all withdrawals, and the announces of later files.

**Cause.** Addresses were adopted only once. `refs --recursive` ends at the first block that Kubo cannot read, and any listing's error failed the comparison.

**Fix.** The connector reports Kubo's addresses every 10 s between comparisons, and selects them as Kubo's provide calls do. A later provide call prevails until they change, so two lists that differ cannot keep renewing all records.

After a failed `refs`, it reads that block's links with `dag/get`, and lists each. A failed `pin/ls` falls back on the same walk. A block that exists but is unreadable causes a warning. Withdrawals need only the listings of blocks and topics.

**Tests.** `TestAddressesFollowKuboUnlessALaterProvideCallHasSetThem`, `TestUnreadableBlockStopsNoOtherAnnounceOrWithdrawal`, and with Kubo `TestConnectorKeepsTopicsAndPassesBlocksThatKuboCannotRead`.

**Cost.** Two calls every 10 s, and one for each link of a block above a missing one. Those count towards the pause.
