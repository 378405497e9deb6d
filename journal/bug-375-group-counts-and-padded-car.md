# Bug 375: wrong counts of groups, and a refused CAR file

State: fixed

**Found by** a model that tested the programs as their users do.

**How it showed.** `unprovide --group` counted ids that another group kept as `not_provided`, and ids without a group as kept for other groups. `provide list --group` of an unknown group exited 0. A CAR file with zero padding exited 2.

**Cause.** The counts were differences of totals. The CAR reader took a zero length for a block.

**Fix.** The peer reads the groups of the ids that remain, and reports `kept` and `ungrouped`. An empty listing of a group exits 3. Zero bytes may end a CAR file, but data after them is an error.

**Tests.** `TestGroupCommandsSayWhyAnIDStaysProvided`, `TestCARFileMayEndWithZeroPadding`.

**Cost.** One more read of the catalog for each id of a group withdrawal.
