# Bug 186: `provide` hid the error of its peer during a long list

State: fixed

**Found by** a model that tested Kubo, the adapter and the CLI under faults (7 of 7 runs).

**How it showed.** When the peer was stopped or had a full disk, `provide --replace` of a valid list exited 2 with "a list is empty or has errors". Without `--replace`, 1 run of 3 exited 1 with "connection reset".

**Causes.** The CLI took the pipe that the failed request had closed for an input error, and discarded the peer's. The peer closed a connection with unread input, so the reset could overtake the last line.

**Fix.** The CLI discards only the peer's complaint about invalid lines. After it has aborted a read, the peer kept the connection for 500 ms, which [bug 214](bug-214-early-response-lost.md) replaces.

**Tests.** `TestReplacementReportsAPeerErrorThatPrecedesTheEndOfItsList` and `TestErrorOfThePeerReachesACallerThatIsStillSending` fail without the fix. The tester's `replace_hides_peer_error.py` passes.

**Cost.** See bug 214.
