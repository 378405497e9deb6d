# Bug 36: the former machine of a moved coordinator erased the live one's log

State: fixed

**Found by** two testers (models), of the operator's tools and of the coordinators.

**How it showed.** A coordinator was moved with `network replace-coordinator ID ID@NEW_ADDRESS`, and its former machine booted. The live coordinator discarded its Raft log again and again. With two of three moved, no leader was ever elected again.

**Cause.** A key was taken to identify one process. The former machine heard of a higher disk counter, started a later generation, and every coordinator spread that generation, at which the live process took its own disk for a rolled-back one.

**Fix.** Each process has a random id, which its requests carry in an optional extension of `Consensus`. A coordinator that sees a new id asks the listed address for its id, and serves the request only if they are equal (`process.go`). Two other paths to the same harm are closed:

- A coordinator that was down during the move still listed the old address, and would have passed the generation on. Raft messages now pass only between equal revisions, and carry the revisions that the receiver may lack.
- After a move by DNS, a follower still had the old address cached. It resolves the name again before it asks.

Rejected: comparing the source address, which fails behind NAT and on machines with several addresses; and a check by the displaced process itself, which may run an earlier release. Two processes that both run an earlier release cannot be told apart.

**Tests.** `TestFormerMachinesOfMovedCoordinatorsEraseNoLog`, `TestCoordinatorThatMissedAMoveSpreadsNothingOfTheFormerMachine` and `TestFormerMachineOfARenamedCoordinatorErasesNoLog` fail without the fix. The testers' scripts `moved_coordinator_erased.py` and `moved_coordinator_returns.py` pass. Each control passes too.

**Cost.** One round trip for each pair of processes, and about 20 bytes a message.
