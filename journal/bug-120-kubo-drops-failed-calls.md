# Bug 120: Kubo drops the blocks that it announces while its client is down

State: shown impossible

**Found by** a model that tested the clients and connectors.

**How it showed.** A restart of the client for 0.25 s during `ipfs add` of 1,509 blocks left 136 to 1,179 of them `NOT_FOUND`, until Kubo's next reprovide. No call for them had got 200.

**Cause.** Kubo discards a key whose provide call fails, and drains its queue at full speed against a closed port.

**What was done.** The keys never reach any Wayfern process, and Delegated Routing has no way to ask for them again, so only Kubo can mend this. `docs/ipfs.md` names a remedy, which the test runs.

**Tests.** `TestBlockThatKuboAddsDuringARestartOfItsClientIsFound` is expected to fail.
