# Bug 112: many ports of one host displaced the only other address

State: fixed

**Found by** a model that tried other projects' public bug reports.

**How it showed.** Of 40 mapped ports and one WebSocket address, 16 ports were published.

**Cause.** The first 16 in sorted order won.

**Fix.** Within each rank, the next address is the one whose host and protocols the fewest selected ones share. A list of up to 16 is unchanged, so no upgrade renews its records.

**Tests.** `TestOneHostWithManyPortsDisplacesNoOtherAddress`.

**Cost.** None.
