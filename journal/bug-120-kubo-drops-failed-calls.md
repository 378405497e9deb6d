# Bug 120: Kubo drops the blocks that it announces while its client is down

State: fixed

**Found by** a model that tested the clients and connectors.

**How it showed.** A restart of the client for 0.25 s during `ipfs add` of 1,509 blocks left 136 to 1,179 of them `NOT_FOUND`, until Kubo's next reprovide. No call for them had got 200.

**Cause.** Kubo discards a key whose provide call fails, and drains its queue at full speed against a closed port.

**A wrong guess.** The bug was first closed as impossible, because the keys never reach a Wayfern process. But the port need not close, and Kubo's RPC API can list the keys.

**Fix.** There are three parts.

- `serve` takes an inherited listening socket, so calls wait in its queue during a restart.
- A stopping process closes its listener and finishes the accepted requests before it closes the peer. `http.Server.Shutdown` could not do that: it drops a request that it has not read, and closes idle connections while a caller is sending. So a connection gets 250 ms for one more request, whose response has `Connection: close`.
- With `kubo_api`, a connector compares the catalog with Kubo's repository. That covers crashes, long outages, and calls refused after a crash as possible replays.

**A second cause.** With the first two parts, 8 restarts during `ipfs add` of 1,502 blocks still lost 2, 8 and 1 of them in three runs. Kubo's calls are concurrent, so one that waited in the queue could be older than one that was served, and a new process refused all such calls as possible replays. A stop now saves the timestamp of the last call before a withdrawal, and only calls up to that are refused. The next start raises it again at once, so a crash stays safe. Of eight more runs, seven lost none. The other, on an overloaded machine, had no refusal, but stopped counting at 1,173 when the catalog had not grown for 4 s; the last five allowed 40 s. `provide-call.state` has format 2 for this.

**Design of the connector.** It runs in the peer, so that its failures are in the status, and saves nothing. `refs/local` also ends without an error when Kubo's datastore fails, so a complete response proves no absence. A threshold on the size of a withdrawal would block every large garbage collection. Instead, `block/stat` confirms each missing block, which also covers one that was added again during the listing. Announcing all of `refs/local` would disclose blocks that `Provide.Strategy` withholds, so other strategies use the pins and MFS.

**Tests.** `TestBlockThatKuboAddsDuringARestartOfItsClientIsFound`, `TestKuboCallsWaitForTheNextProcessOnAnInheritedSocket`, `TestConnectorFollowsKuboThroughCrashesAndFailedListings`, `TestCallsWaitThroughARestartOnAnInheritedSocket`, `TestRunningLookupFinishesAtAStop`, `TestCallThatWaitedThroughAStopIsAdmittedUnlessAWithdrawalFollowedIt`, and those of `internal/kubo`. The tests pass the socket themselves; the unit has not run under systemd.
